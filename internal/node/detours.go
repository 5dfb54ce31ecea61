package node

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A detour is worth an alarm once it has outlasted one that a burst of loss may cause.
const checkDetoursEvery, detourLasts = time.Second, 3 * time.Second

// watchDetours keeps the ledger told where this node has no direct path to.
func (n *node) watchDetours(ctx context.Context) error {
	for clock.Sleep(ctx, checkDetoursEvery) == nil {
		n.mail.transport.SoundWAN()
		word, news := ledger.DetoursOf(n.cfg.Name, n.mail.transport.Detoured(detourLasts)), false
		n.site.Read(func(s *ledger.State) {
			news = s.Version >= ledger.Version4 && !slices.Equal(word.To, s.Nodes[n.cfg.Name].Detours)
		})
		if news {
			_ = n.site.Apply(ctx, word) // the next round tries again
		}
	}
	return nil
}
