package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// FailBoot is a host's word that its boots keep failing, and that Epoch has not run. It yields the next epoch to a node that has not tried (D6).
// Once all have tried, they take turns again, since any may have been mended.
type FailBoot struct {
	Name  string
	Epoch cluster.Epoch
}

func (FailBoot) needs() int { return Version5 }

func (c FailBoot) apply(t *txn) error {
	return t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if d.Started || d.Stopped {
			return ErrStale
		}
		if d.Unbootable = append([]cluster.Node{d.Host.Node}, d.Unbootable...); !t.BootsElsewhere(d, d.Unbootable...) {
			d.Unbootable = d.Unbootable[:1]
		}
		d.renew(t.Index)
		d.Crowded = true
		return nil
	})
}

// BootsElsewhere reports whether any node but the given ones could take a desktop and boot it.
func (s *State) BootsElsewhere(d *Desktop, than ...cluster.Node) bool {
	return slices.ContainsFunc(s.upNodes(s.byMemory), func(n cluster.Node) bool {
		return !slices.Contains(than, n) && !slices.Contains(d.Shunned, n) && s.hasMeans(n, d) && (indexOf(d.Replicas, n) >= 0 || s.storing(d.Spec, 0)(n))
	})
}

// Unreadable reports whether a desktop is stopped at a host that cannot store its layers. That yields it as a crowded one does.
func (s *State) Unreadable(d *Desktop) bool { return d.Stopped && !s.CanStore(d.Host.Node, d.Spec) }
