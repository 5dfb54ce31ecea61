//go:build linux

package roster

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Nodes send each other only digests, and the one that may be behind pulls what it lacks. A node
// whose book has changed tells its own site and a few others, so news floods the cluster. What
// that misses is left to one digest in each gossipEvery, which is all that an idle node sends.
const (
	gossipEvery = 2 * time.Second
	fanOut      = 4
	maxRumours  = 64 // waiting to be looked into
)

type (
	// pull asks for the entries that the sender lacks.
	pull struct{ Have []entryID }

	// news answers it. As a datagram, it tells a node that it has been removed, or where its sender now is.
	news struct{ Entries [][]byte }
)

// A rumour is a datagram that may mean that this node is behind.
type rumour struct {
	from    cluster.Node
	message any
}

func (k *Keeper) gossip(ctx context.Context) {
	ticker := time.NewTicker(gossipEvery)
	defer ticker.Stop()
	for v, changed := k.View(), true; ; {
		if changed {
			k.tell(v, v.Nodes(k.self.Site())...)
			k.tell(v, k.anyOf(v.nodes, fanOut)...)
		}
		select {
		case <-ticker.C:
			// A site that is cut off from a large cluster would otherwise seldom pick one of its own.
			nodes := v.nodes
			if changed = false; rand.N(4) == 0 {
				nodes = v.Nodes(k.self.Site())
			}
			k.tell(v, k.anyOf(nodes, 1)...)
			for _, node := range k.anyOf(k.overdue(v), 1) {
				k.askDigest(node)
			}
		case <-v.Stale:
			v, changed = k.View(), true
		case <-ctx.Done():
			return
		}
	}
}

// anyOf picks up to count nodes other than this one.
func (k *Keeper) anyOf(nodes []cluster.Node, count int) (picked []cluster.Node) {
	for _, i := range rand.Perm(len(nodes)) {
		if len(picked) < count && nodes[i] != k.self {
			picked = append(picked, nodes[i])
		}
	}
	return picked
}

func (k *Keeper) tell(v *View, nodes ...cluster.Node) {
	whereabouts := v.whereabouts(k.self)
	for _, node := range nodes {
		if node != k.self {
			if whereabouts != nil { // without which the other could not pull from this node
				k.cfg.Send(node, whereabouts)
			}
			k.cfg.Send(node, messages.Append(nil, v.digest))
		}
	}
}

// whereabouts returns a datagram with the entry that last changed a node's addresses, or nil if none has.
func (v *View) whereabouts(node cluster.Node) []byte {
	if at := v.Members[node].Readdressed; !at.IsZero() {
		for _, e := range v.entries {
			if f, ok := e.fact.(readdressed); ok && f.Node == node && f.At.Equal(at) {
				return messages.Append(nil, news{[][]byte{e.signed}})
			}
		}
	}
	return nil
}

// Receive takes a datagram from another node's Keeper. It does not wait.
func (k *Keeper) Receive(from cluster.Node, payload []byte) {
	message, err := messages.Decode(payload)
	if err != nil {
		return
	}
	k.heard(from)
	v := k.View()
	switch theirs, ok := message.(digest); {
	case ok && theirs == v.digest:
		k.matched.Store(from, theirs)
		k.noteLevel(from)
	case ok && theirs.Count < v.digest.Count:
		k.tell(v, from)
	default:
		select {
		case k.rumours <- rumour{from, message}:
		default:
		}
	}
}

func (k *Keeper) listen(ctx context.Context) {
	for {
		select {
		case r := <-k.rumours:
			if err := k.lookInto(ctx, r); err != nil && ctx.Err() == nil {
				k.cfg.Log.Warn("cannot bring the roster up to date", "from", r.from, "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (k *Keeper) lookInto(ctx context.Context, r rumour) error {
	switch m := r.message.(type) {
	case news:
		return k.add(m.Entries)
	case digest:
		if now := k.View().digest; m == now || m.Count < now.Count { // it has caught up while the rumour waited
			return nil
		}
		if err := k.Pull(ctx, r.from); err != nil {
			return err
		}
		if v := k.View(); v.digest.Count > m.Count {
			k.tell(v, r.from)
		}
	}
	return nil
}

// Pull returns once this node has every entry that another had.
func (k *Keeper) Pull(ctx context.Context, from cluster.Node) error {
	answer, err := ask[news](ctx, k, from, pull{slices.Collect(maps.Keys(k.View().entries))})
	if err != nil {
		return err
	}
	err = k.add(answer.Entries)
	if v := k.View(); !slices.ContainsFunc(answer.Entries, func(signed []byte) bool { return v.entries[idOf(signed)].signed == nil }) { // even if they could not be saved
		k.noteLevel(from)
	}
	return err
}

// Farewell returns a datagram for a removed node's Keeper, which proves that to it and says nothing else.
func (b *Book) Farewell(node cluster.Node) []byte {
	var proof news
	for _, e := range b.View().entries {
		if f, ok := e.fact.(removed); ok && f.Node == node {
			proof.Entries = append(proof.Entries, e.signed)
		}
	}
	return messages.Append(nil, proof)
}
