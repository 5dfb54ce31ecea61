package directory

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// The messages by which other sites learn that one has gone back (N13). Any node answers for its site.
type (
	// WentBack says that the sender's site may no longer have what it has been given to keep.
	WentBack struct{ Relapse ledger.Relapse }

	// WentBackHeard confirms it.
	WentBackHeard WentBack
)

// Relapses returns the letters that the site owes, if it has gone back.
func (d *Directory) Relapses() (letters []outbox.Letter) {
	state := d.node.State()
	for _, site := range state.Relapses.Owed {
		if state.IsOther(site) {
			letters = append(letters, outbox.Letter{To: site, About: state.Relapses.Own, Message: WentBack{state.Relapses.Own}})
		}
	}
	return letters
}

// wentBack leaves the letter to be repeated until this site has been upgraded.
func (d *Directory) wentBack(from cluster.Node, msg WentBack) {
	if d.node.State().Version < ledger.Version7 {
		return
	}
	port.ProposeOnce(d.node, ledger.NoteRelapse{Site: from.Site(), Relapse: msg.Relapse}, func(err error) {
		if err == nil {
			d.node.Send(from, WentBackHeard(msg))
		}
	})
}

func (d *Directory) wentBackHeard(by cluster.Site, msg WentBackHeard) {
	if slices.Contains(d.node.State().Relapses.Owed, by) {
		port.ProposeOnce(d.node, ledger.RelapseHeard{Site: by, Relapse: msg.Relapse}, nil)
	}
}
