package receive

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// mayCutOver ends the session of a move that has little left to send and whose attempts this node would decline,
// so that it holds nothing while it waits. Attempts with an epoch above since are this session's.
func (in *intake) mayCutOver(since cluster.Epoch) (err error) {
	in.Site.Do(func() {
		state := in.Site.Agent.State()
		d := state.Desktop(in.name)
		arrived := d.Presence == ledger.Resident && d.Host.Node == in.Self
		if in.hello.Stopped || d.Attempt != nil || arrived {
			return
		}
		beginning := in.hello.Worth >= ledger.Coming && !in.stepped.Load()
		up := slices.DeleteFunc(d.Copies(), func(n cluster.Node) bool { return state.Nodes[n].Health != ledger.Up })
		choosy := beginning && in.hello.Choosy
		if short := state.Shortfall(d, up, in.hello.Pairs && !choosy); short != nil && (in.local || choosy || d.Highest > since || beginning && in.hello.Load) {
			err = shortRefusal(short, state, in.Transport.Agreed(in.from))
		} else if beginning {
			err = in.Site.Agent.Steady()
		}
		if err == nil && in.hello.Pairs { // an older sender gives up by itself
			if err = in.Site.Agent.Unready(in.name, true); errors.Is(err, ledger.ErrShortfall) {
				err = shortRefusal(err, state, ledger.GuardedSince)
			}
		}
	})
	return err
}

// shortRefusal has the sender wait for a third replica. One of the last release would wait for ever, so it is refused once that node has been given up.
func shortRefusal(why error, state *ledger.State, senderVersion int) protocol.Refusal {
	mayBeBrief := slices.ContainsFunc(slices.Collect(maps.Values(state.Nodes)), func(n ledger.Node) bool { return n.Health == ledger.Down })
	if senderVersion < ledger.GuardedSince && !mayBeBrief {
		return protocol.Refuse("a move from a host of the last release needs a third replica%s", strings.TrimPrefix(why.Error(), ledger.ErrShortfall.Error()))
	}
	return protocol.Refusal{Reason: why.Error(), Held: true, Short: true}
}
