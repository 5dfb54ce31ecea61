package node

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A detour is worth an alarm once it has outlasted one that a burst of loss may cause.
const checkDetoursEvery, detourLasts = time.Second, 3 * time.Second

// watchDetours keeps the ledger told where this node has no direct path to, or a narrow one.
func (n *node) watchDetours(ctx context.Context) error {
	for clock.Sleep(ctx, checkDetoursEvery) == nil {
		n.mail.transport.SoundWAN()
		detoured, narrow := n.mail.transport.Detoured(detourLasts), n.mail.transport.Narrowed()
		word, news := ledger.SetDetours{}, false
		n.site.Read(func(s *ledger.State) {
			known := s.Nodes[n.cfg.Name]
			word = s.DetoursOf(detoured, narrow)
			news = !slices.Equal(word.To, known.Detours) || !slices.Equal(word.Narrow, known.Narrow)
		})
		if news {
			_ = n.site.Apply(ctx, word) // the next round tries again
		}
	}
	return nil
}

func (n *node) afar(to cluster.Node) cluster.Node { return n.mail.transport.Afar(to) }
