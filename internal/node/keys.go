package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Operators' credentials are revoked in the roster, which lies beside the keys. A restore of data folders alone revives none.
// So the keys' folder has an imprint like a replica's, by which a site that suspects a restore knows whether to hold operators back too.

type keys struct {
	copied  bool // the imprint does not fit
	unknown bool // an earlier release has used them, and left none
	current bool // the node is new, or its machine has stayed on since its last daemon
	vouched atomic.Bool
}

// checkKeys is called before the node serves.
func (n *node) checkKeys() {
	has, fits := copies.Imprinted(vfs.OS, n.cfg.Identity)
	n.keys.copied, n.keys.unknown = has && !fits, !has && n.hasServed()
	n.keys.current = n.witness.intact || !n.hasServed()
}

// doubted is auth.RosterCheck.KeysDoubted.
func (k *keys) doubted(suspected bool) bool {
	return !k.vouched.Load() && (k.copied || k.unknown && suspected)
}

func (n *node) rosterCheck() auth.RosterCheck {
	return auth.RosterCheck{Site: n.site.At(loop.Low), Members: n.mail.members, RunDir: n.cfg.RunDir, KeysDoubted: n.keys.doubted}
}

// tendKeys returns when ctx ends.
func (n *node) tendKeys(ctx context.Context) error {
	unrecorded := func(err error) { n.log.Warn("cannot record whether the roster is in doubt", "error", err) }
	var vouching sync.WaitGroup
	defer vouching.Wait()
	vouching.Go(func() {
		for n.keys.copied && ctx.Err() == nil { // the imprint is the only record until this one is durable
			err := n.mail.members.NoteCopied()
			if err == nil {
				break
			}
			unrecorded(err)
			_ = clock.Sleep(ctx, 10*time.Second)
		}
		n.vouchForKeys(ctx)
	})
	n.rosterCheck().Settle(ctx, n.keys.current, unrecorded)
	return nil
}

// vouchForKeys renews the imprint once the desktops' replicas have shown no restore, or an operator has answered for it.
func (n *node) vouchForKeys(ctx context.Context) {
	for doubted := n.keys.doubted(true); doubted; {
		if clock.Sleep(ctx, time.Second/4) != nil {
			return
		}
		n.site.Read(func(state *ledger.State) {
			doubted = state.Suspected() || state.MayHaveForgotten() || slices.ContainsFunc(state.Names(), func(name string) bool { return state.Unsettled(state.Desktop(name)) })
		})
	}
	n.keys.vouched.Store(true)
	n.site.Go(func() {
		if err := copies.Imprint(vfs.OS, n.cfg.Identity); err != nil {
			n.log.Warn("cannot mark the keys' folder", "error", err)
		}
	}, func() {})
}
