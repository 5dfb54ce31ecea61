//go:build linux

package roster

import (
	"context"
	"maps"
	"net/netip"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// seek finds the other sites for a node that may have been restored with a roster from before their nodes joined.
// Those still send it digests, so it pulls from where they come. Entries prove themselves.
//
// It ends on hearing from a node elsewhere that it knew at its start. One that it has found may keep quiet about its own expulsion.
func (k *Keeper) seek(ctx context.Context) {
	elsewhere := slices.DeleteFunc(slices.Clone(k.View().nodes), func(n cluster.Node) bool { return n.Site() == k.self.Site() })
	for {
		select {
		case at := <-k.cfg.Transport.Strangers():
			if slices.ContainsFunc(elsewhere, func(n cluster.Node) bool { return k.cfg.Transport.Speaks(n) != 0 }) {
				return
			}
			if err := k.pullFromStranger(ctx, at); err != nil {
				k.cfg.Log.Debug("the sender of a datagram has no roster for this node", "from", at, "error", err)
			}
			_ = clock.Sleep(ctx, gossipEvery) // since anyone can send one, from any address
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) pullFromStranger(ctx context.Context, at netip.AddrPort) error {
	answer, err := exchange(ctx, pull{slices.Collect(maps.Keys(k.View().entries))}, func(ctx context.Context) (*wan.Conn, error) {
		return k.cfg.Transport.DialStranger(ctx, at, service)
	})
	if m, ok := answer.(news); ok && err == nil {
		return k.add(m.Entries)
	}
	return err
}
