package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// gatheredFor is how long a console makes do with the alarms that take a question to every node of the site.
const gatheredFor = 5 * time.Second

// datesWithin is how far a node's date may be from the others' with no alarm.
const datesWithin = 5 * time.Minute

// gatherAlarms returns the alarms that only the site's other nodes can tell of.
func (s *server) gatherAlarms(ctx context.Context) []alarm.Alarm {
	var found alarm.List
	var stocking sync.WaitGroup
	stocking.Go(func() { s.stockAlarms(ctx, s.layersOf, &found) })
	others := slices.DeleteFunc(s.upNodes(), func(n cluster.Node) bool { return n == s.self })
	answers := fleet.Gather(ctx, others, neighboursWithin, s.observeNeighbour)
	stocking.Wait()
	for _, r := range answers {
		for _, a := range r.Value.GetSite().GetAlarmDetails() {
			found.Add(alarm.Alarm{Kind: alarm.Named(a.GetCode()), Subjects: a.GetSubjects(), Text: a.GetText()})
		}
	}
	if ctx.Err() == nil {
		s.gathered.Put(struct{}{}, found.All(), gatheredFor)
	}
	return found.All()
}

func (s *server) recentlyGathered(ctx context.Context) []alarm.Alarm {
	if alarms, ok := s.gathered.Get(struct{}{}); ok {
		return alarms
	}
	return s.gatherAlarms(ctx)
}

// meteredAlarms returns this node's alarms for its metrics. It leaves to the leader what would take a question to others.
func (s *server) meteredAlarms(ctx context.Context) []alarm.Alarm {
	var found alarm.List
	if err := s.fleet.Forming(s.self.Site()); err != nil {
		found.Raise(alarm.SiteForming, s.self.Site(), "%v", err)
		return found.All()
	}
	status := new(apiv1.Site)
	s.Site.Do(func() { s.surveyLedger(status, silence{}, &found) })
	s.ownAlarms(&found)
	if status.GetLeader() == string(s.self) {
		s.stockAlarms(ctx, s.neededLayersOf, &found)
	}
	unobtainable := field.Texts(s.Maintainer.Unobtainable())
	s.Site.Read(func(state *ledger.State) {
		imageAlarms(state.Images, unobtainable, &found)
		silentSiteAlarms(state, &found)
	})
	return found.All()
}

// ownAlarms adds what no ledger knows of this node.
func (s *server) ownAlarms(found *alarm.List) {
	s.Members.Alarms(found)
	s.lookupAlarm(found)
	s.Site.Do(func() {
		if s.Site.Agent.Doubled() {
			found.Raise(alarm.NodeDoubled, s.self, "another machine runs with the name and the keys of %s", s.self)
		}
		if off := s.Site.Agent.DateError(); off.Abs() > datesWithin {
			found.Raise(alarm.DateWrong, s.self, "the clock of %s is %s %s the other nodes' of its site", s.self, prose.Length(off.Abs()), prose.Either(off > 0, "ahead of", "behind"))
		}
	})
}
