package receive

import (
	"errors"
	"slices"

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
		if short := state.Shortfall(d, in.Self, up, in.hello.Pairs && !choosy); short != nil && (in.local || choosy || d.Highest > since || beginning && in.hello.Load) {
			err = shortRefusal(short)
		} else if beginning {
			err = in.Site.Agent.Steady()
		}
		if cutOff := in.errIfCutOff(in.hello); err == nil && cutOff != nil && in.hello.Worth >= ledger.Coming {
			err = protocol.Refusal{Reason: cutOff.Error(), Held: true}
		}
		if err == nil && in.hello.Pairs {
			if err = in.Site.Agent.Unready(in.name, true); errors.Is(err, ledger.ErrShortfall) {
				err = shortRefusal(err)
			}
		}
	})
	return err
}

// errIfCutOff says why the desktop would lack a site lease here, if it would. It runs on the site's loop.
func (in *intake) errIfCutOff(h protocol.Hello) error {
	if in.local || h.Stopped {
		return nil
	}
	return in.Site.Agent.ErrIfCutOff(in.from.Site(), h.Standbys)
}

// shortRefusal has the sender wait for a third replica.
func shortRefusal(why error) protocol.Refusal {
	return protocol.Refusal{Reason: why.Error(), Held: true, Short: true}
}
