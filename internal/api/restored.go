package api

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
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

// suspicionAlarms says what waits for 'site confirm'. It is called on the loop.
func (s *server) suspicionAlarms(found *alarm.List) {
	state := s.Site.Agent.State()
	var held []string
	if len(state.Suspicion.Tokens) > 0 {
		held = append(held, "its users' tokens")
	}
	if state.Suspected() && s.KeysDoubted != nil && s.KeysDoubted(true) && (len(state.Directory.Sites) <= 1 || state.Suspicion.Everywhere) {
		held = append(held, "operators' credentials")
	}
	if len(held) == 0 {
		return
	}
	found.Raise(alarm.TokensSuspended, state.Site, "the site's files have been copied or have changed owner, and a restore may have undone revocations, so %s are suspended "+
		"(run 'driftdesk site confirm %s' with --restored or --not-restored)", prose.Enumerate(held), state.Site)
}
