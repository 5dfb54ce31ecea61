package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/api/survey"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// gatheredFor is how long a console makes do with the alarms that take a question to every node of the site.
const gatheredFor = 5 * time.Second

// gatherAlarms returns the alarms that only the site's other nodes can tell of.
func (s *server) gatherAlarms(ctx context.Context) []alarm.Alarm {
	var found alarm.List
	var stocking sync.WaitGroup
	stocking.Go(func() { s.images.Alarms(ctx, &found) })
	others := slices.DeleteFunc(s.local.UpNodes(), func(n cluster.Node) bool { return n == s.self })
	answers := fleet.Glean(ctx, others, fleet.NeighboursWithin, s.observeNeighbour)
	stocking.Wait()
	for _, r := range answers {
		for _, a := range r.GetSite().GetAlarmDetails() {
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
	if s.survey.Glance(&found).GetLeader() == string(s.self) {
		s.images.NeededAlarms(ctx, &found)
	}
	unobtainable := field.Texts(s.Maintainer.Unobtainable())
	s.Site.Read(func(state *ledger.State) {
		images.UnobtainableAlarms(state.Images, unobtainable, &found)
		survey.SilentSiteAlarms(state, &found)
	})
	return found.All()
}
