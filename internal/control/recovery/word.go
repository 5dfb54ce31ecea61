package recovery

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// An operator's word that no disk has been put back ends each wait that follows a power cut, but that for a lease, which has a word of its own.
// It gives up nothing if it is true, so it needs no admin, and does nothing that would lose data all the same.

const riskWord = "word"

// ErrIfBeyondWord says why restarting the ledger could lose entries although no disk has been put back, or why the word about its lease will not do.
// A forced ledger may have missed that a site was released from its promise, so it trusts none.
func (r *Survey) ErrIfBeyondWord(word Word) error {
	const advice = "so an admin must decide, with 'driftdesk site recover' and without --not-restored"
	switch {
	case r.LockOut:
		return refuse("most of the site's voters are silent, %s", advice)
	case len(r.Blank) > 0:
		return refuse("a voter is silent, and the ledger has been lost on %s, %s", prose.Enumerate(r.Blank), advice)
	case r.State.Directory.Review.Discredited():
		return refuse("the site shows signs of a restore, %s", advice)
	}
	return word.errIfTooWeak(r.State.Recoverers())
}

// PlanRestartOnWord is the plan for a ledger that has no quorum.
func PlanRestartOnWord(r *Survey, word Word) Plan {
	p := newPlan()
	for _, node := range r.Silent {
		p.Risks.Add(riskWord, node)
	}
	p.Say("the site goes on without %s, which may return later", prose.Enumerate(r.Silent))
	p.Say("if a disk of %s has been put back, acknowledged writes may be lost, desktops that had moved away may run twice, and ended tokens may work", prose.Enumerate(r.Survivors))
	switch {
	case len(r.State.Directory.Sites) <= 1:
	case word != NoWord:
		p.Say("desktops boot even if no other site answers; tokens that those have revoked then work here, and desktops run twice if they have declared this site lost after all")
	default:
		p.Say("if too few other sites answer, users and the desktops that have standbys still wait; %s", askOthersWait)
	}
	return p
}

// Assure adds to a plan that failovers go on without silent nodes, and reports whether any could wait for one (Q3).
func (p *Plan) Assure(state *ledger.State) bool {
	waiting := slices.DeleteFunc(state.Names(), func(name string) bool {
		d := state.Desktop(name)
		return !d.Recovering() && d.Provisional == nil
	})
	if len(waiting) == 0 || state.Version < ledger.Version6 {
		return false
	}
	p.Risks.Add(riskWord, state.Witnessing.Era)
	p.Consequences = slices.DeleteFunc(p.Consequences, func(c string) bool { return c == nothingAwaited })
	p.Say("these boot once two of their disks have answered and show no damage, and lose acknowledged writes only if one of those has been put back: %s", prose.Enumerate(waiting))
	return true
}
