package survey

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// reviewAlarms says what waits for other sites to answer a name sync, or to confirm a serial. It is called on the loop.
func reviewAlarms(state *ledger.State, dir *directory.Directory, found *alarm.List) {
	waits := func(format string, args ...any) { found.Raise(alarm.MovesUnconfirmed, state.Site, format, args...) }
	if err, names := dir.ErrIfUnwitnessed(), state.Withheld(); err != nil && len(names) > 0 {
		waits("%v; until then, or until you run 'driftdesk site recover %s', no other site hears of the move, creation or erasure of %s", err, state.Site, prose.Enumerate(names))
	}
	restarted, wait := "the whole site has restarted", "do not boot"
	if state.Directory.Review.Partial {
		restarted, wait = "most of the site's voters have restarted together", "stand still, or do not boot,"
	}
	waiting := slices.DeleteFunc(state.Names(), func(name string) bool {
		err := state.ErrIfMayBeStale(state.Desktop(name))
		return err == nil || errors.Is(err, ledger.ErrUnchosen) // which has its own alarm
	})
	if len(waiting) > 0 && (state.Directory.Review.Round == 0 || dir.SyncingNames() > recovery.StuckAfter) {
		wayOut := fmt.Sprintf("if no backup was put back here, run 'driftdesk site recover %s --not-restored'", state.Site)
		found.RaiseAll(alarm.DesktopsUnconfirmed, waiting, "these %s until other sites have confirmed that they have not left (%s): %s", wait,
			prose.Either(state.Directory.Review.Round != 0 && state.TakesWord(), wayOut, "see 'driftdesk desktop show'"), prose.Enumerate(waiting))
	}
	if dir.SyncingNames() <= recovery.StuckAfter {
		return
	}
	until := fmt.Sprintf("until this site has heard from %s, and agrees with them on which sites there are; "+
		"run 'driftdesk site declare-lost SITE' for one that will not return", prose.Enumerate(state.Directory.Awaited))
	held := state.Holding()
	switch {
	case dir.ReviewAwaitsNode():
		waits("new desktops' names and moves must wait until this site has compared its ledger with the others', which it does once it has a second node: add one with 'driftdesk invite'")
	case state.Unconfirmed():
		waits("since %s, moves away from it and some new desktops' names must wait %s", restarted, until)
	case !state.Directory.Review.Vouched || len(state.Directory.Departed) > 0 || !state.Directory.Founded:
		waits("some new desktops' names must wait %s", until)
	case len(held) > 0:
		waits("these were on their way to a site that has not answered since this one restarted, and cannot leave until it has: %s", prose.Enumerate(held))
	}
}

// suspicionAlarms says what waits for 'site confirm'. It is called on the loop.
func (s *Surveyor) suspicionAlarms(found *alarm.List) {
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
