//go:build linux

package roster

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// ErrStillSilent is Hail's error for a site that has sent nothing since it was hailed over a second ago.
var ErrStillSilent = errors.New("the site is still silent")

// ErrNotDue is Hail's error for a site that has not yet had twice as long as it has lately needed.
var ErrNotDue = errors.New("the site's answer is not yet due")

const (
	longestLag = 2 * time.Second // a longer wait is an outage
	lagLasts   = 10 * time.Minute
)

// A lag is the longest that a site has lately taken to answer a hail, whether or not anybody still waited.
type lag struct {
	took time.Duration
	at   time.Time
}

func (k *Keeper) lagOf(site cluster.Site) time.Duration {
	if l, ok := k.lags.Load(site); ok && time.Since(l.(lag).at) < lagLasts {
		return l.(lag).took
	}
	return 0
}

// A hail waits for the next datagram from a site.
type hail struct {
	since time.Time
	heard chan struct{}
	from  cluster.Node // set before heard is closed
}

// Hail asks each node of a site for a sign of life, once, and returns the first that gives one before ctx ends.
// That takes one round trip, and waits for neither the node's ledger nor its disk.
func (k *Keeper) Hail(ctx context.Context, site cluster.Site) (cluster.Node, error) {
	waiting, _ := k.hails.LoadOrStore(site, &hail{since: time.Now(), heard: make(chan struct{})})
	h := waiting.(*hail)
	for _, node := range k.View().Nodes(site) {
		k.askDigest(node)
	}
	select {
	case <-h.heard:
		return h.from, nil
	case <-ctx.Done():
		if waited := time.Since(h.since); waited < 2*k.lagOf(site) {
			return "", ErrNotDue
		} else if waited > time.Second {
			return "", ErrStillSilent
		}
		return "", context.Cause(ctx)
	}
}

// Answers reports whether a site has answered every hail that is over a second old.
func (k *Keeper) Answers(site cluster.Site) bool {
	waiting, ok := k.hails.Load(site)
	return !ok || time.Since(waiting.(*hail).since) <= time.Second
}

func (k *Keeper) heard(from cluster.Node) {
	if waiting, ok := k.hails.LoadAndDelete(from.Site()); ok {
		h := waiting.(*hail)
		if took := time.Since(h.since); took <= longestLag && took >= k.lagOf(from.Site()) {
			k.lags.Store(from.Site(), lag{took, time.Now()})
		}
		h.from = from
		close(h.heard)
	}
}

// askDigest sends an empty one, since a node that is ahead answers with its own.
func (k *Keeper) askDigest(node cluster.Node) { k.cfg.Send(node, messages.Append(nil, digest{})) }
