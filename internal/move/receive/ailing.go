package receive

import (
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// wellEnough refuses a move to this node if it is ailing, so that the desktop is not paused again and again for nothing.
// Attempts with an epoch above since are this session's.
//
// A move that names a node with a slow disk is refused before its first attempt, and any other after one has failed.
// A lack of CPU refuses none, since it comes and goes with the load.
func (in *intake) wellEnough(since cluster.Epoch) (err error) {
	in.Site.Do(func() {
		state := in.Site.Agent.State()
		d, ailment := state.Desktop(in.name), state.Nodes[in.Self].Ailment
		arriving := d.Attempt != nil || d.Presence == ledger.Resident && d.Host.Node == in.Self
		if arriving || !state.Ailing(in.Self) || ailment.Cause == ledger.Starved {
			return
		}
		switch named, failed := in.hello.On == in.Self, d.Highest > since; {
		case named && (failed || ailment.Cause == ledger.SlowDisk || ailment.Cause == ledger.BadDisk):
			err = protocol.Refuse("node %s %s; name its site, or another node", in.Self, ailment.Describe())
		case failed && !in.betterKeeper(state):
			err = protocol.Refuse("node %s %s, and no other node of its site can take the desktop", in.Self, ailment.Describe())
		}
	})
	return err
}
