package survey

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// surveyOffsite adds a site's off-site copies to its status.
func (s *Surveyor) surveyOffsite(state *ledger.State, status *apiv1.Site, found *alarm.List) {
	if state.Version < ledger.Version6 {
		return
	}
	goal := recovery.GoalOf(state, s.Roster, s.Scale.OffsiteGoal(s.Site.Agent.OffsiteGoal()))
	e := goal.Exposure(state, time.Now())
	status.Offsite = &apiv1.OffsiteCopies{
		Goal: durationpb.New(s.Scale.OffsiteGoal(s.Site.Agent.OffsiteGoal())), NoOtherSite: goal == 0,
		Copied: uint32(e.Copied), Uncopied: uint32(e.Uncopied), Fresh: uint32(e.Fresh), MissingGoal: uint32(len(e.Missing)), Oldest: durationpb.New(e.Oldest),
	}
	for _, d := range e.Missing {
		trouble := fmt.Sprintf("these desktops' off-site copies at %s are over %v old", d.Offsite.Site, time.Duration(goal))
		if d.Offsite.Site == "" {
			trouble = "these desktops have no off-site copy, and would be lost with this site"
		}
		found.Note(alarm.OffsiteCopiesOld, fmt.Sprintf("%s (%s)", trouble, whyUncopied(state, d)), d.Name)
	}
}

func whyUncopied(state *ledger.State, d *ledger.Desktop) string {
	if err := state.ErrIfNoCopies(d); err != nil {
		return err.Error()
	}
	return "a copy needs time on both links, and a site that answers, has disk free, runs this release and grants a site_lease of a day or more"
}
