package node

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
)

// dueWithin returns on_time as this node's clock measures it.
func (n *node) dueWithin() time.Duration {
	return time.Duration(float64(n.site.Agent.Settings().OnTime) / n.cfg.TimeScale)
}

// guestPolicy waits for the site's, since the node's own file might allow more, or cut what that allows.
func (n *node) guestPolicy(ctx context.Context) (outbound.Policy, <-chan struct{}, error) {
	for {
		s := n.site.Agent.Settings()
		if !s.Provisional {
			return outbound.Policy{Allow: s.GuestAllow, NameServers: s.GuestDNS}, s.Replaced, nil
		}
		select {
		case <-s.Replaced:
		case <-ctx.Done():
			return outbound.Policy{}, nil, context.Cause(ctx)
		}
	}
}

// leaseFile lies beside the keys, which a restore of the data folder leaves alone.
const leaseFile = "longest-lease"

func (n *node) leaseMemento() sitelease.Memento {
	path := filepath.Join(n.cfg.Identity, leaseFile)
	text, _ := os.ReadFile(path) // without it, the ledger's figure counts alone
	longest, _ := time.ParseDuration(string(text))
	var writing sync.Mutex
	var latest atomic.Int64
	return sitelease.Memento{Longest: longest, Save: func(longest time.Duration) {
		latest.Store(int64(longest))
		n.site.Go(func() {
			writing.Lock()
			defer writing.Unlock()
			if err := vfs.WriteFile(vfs.OS, path, []byte(time.Duration(latest.Load()).String())); err != nil {
				n.log.Warn("cannot note the length of the site's leases beside the keys", "error", err)
			}
		}, func() {})
	}}
}
