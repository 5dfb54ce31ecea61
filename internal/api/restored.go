package api

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// errIfSuspected refuses a new site while this one has suspended tokens, or may yet, which that would be told of as live.
func (s *server) errIfSuspected(joining cluster.Site) (err error) {
	s.Site.Do(func() {
		if state := s.Site.Agent.State(); (len(state.Suspicion.Tokens) > 0 || state.MayHaveForgotten()) && len(s.Roster.Nodes(joining)) == 0 {
			err = fmt.Errorf("site %s %w", state.Site, ledger.ErrSuspected)
		}
	})
	return err
}
