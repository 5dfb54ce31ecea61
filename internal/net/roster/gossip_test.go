package roster

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func names(sites, each int) (nodes []cluster.Node) {
	for i := range sites * each {
		nodes = append(nodes, cluster.Node(fmt.Sprintf("s%d/%d", i/each, i%each)))
	}
	return nodes
}

// A crowd is keepers in one process, whose datagrams and pulls take a WAN's time and can be cut.
type crowd struct {
	keepers      map[cluster.Node]*Keeper
	cut          atomic.Pointer[func(from, to cluster.Node) bool]
	bytes, pulls atomic.Int64
}

const oneWay = 40 * time.Millisecond

func newCrowd(ctx context.Context, r *rig, books map[cluster.Node]*Book, workers *sync.WaitGroup) *crowd {
	c := &crowd{keepers: map[cluster.Node]*Keeper{}}
	c.cut.Store(new(func(_, _ cluster.Node) bool { return false }))
	for node, book := range books {
		k := newKeeper(Config{Book: book, Identity: r.identities[node], Log: slog.New(slog.DiscardHandler), Send: func(to cluster.Node, payload []byte) {
			if c.bytes.Add(int64(len(payload))); !(*c.cut.Load())(node, to) {
				time.AfterFunc(oneWay, func() { c.keepers[to].Receive(node, payload) })
			}
		}})
		k.ask = func(_ context.Context, to cluster.Node, question any) (any, error) {
			c.pulls.Add(1)
			<-time.After(6 * oneWay)
			return c.keepers[to].answer(node, question), nil
		}
		c.keepers[node] = k
	}
	for _, k := range c.keepers {
		workers.Go(func() { k.gossip(ctx) })
		workers.Go(func() { k.listen(ctx) })
	}
	return c
}

// unaware counts the nodes that have not heard that a node is removed.
func (c *crowd) unaware(of cluster.Node) (count int) {
	for node, k := range c.keepers {
		if node != of && !k.Roster().Removed(of) {
			count++
		}
	}
	return count
}

// until returns how long, in the bubble's time, it takes for at most some nodes to be unaware.
func (c *crowd) until(tb testing.TB, left int, of cluster.Node) time.Duration {
	began := time.Now()
	for c.unaware(of) > left {
		require.Less(tb, time.Since(began), 10*time.Minute, "the news has stopped")
		<-time.After(oneWay)
	}
	return time.Since(began)
}

func spread(t *testing.T, sites, each int) {
	nodes := names(sites, each)
	r := newRig(t, nodes...)
	first, books := r.book(r.first), map[cluster.Node]*Book{}
	synctest.Test(t, func(t *testing.T) {
		for _, node := range nodes { // checking every signature for every node would take most of the time
			b := &Book{trust: first.trust, path: r.TempDir() + "/" + fileName}
			b.publish(first.View().entries)
			books[node] = b
		}
		var workers sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer func() {
			cancel()
			workers.Wait()
			<-time.After(time.Second) // for datagrams in flight
		}()
		c := newCrowd(ctx, r, books, &workers)

		<-time.After(time.Second)
		c.bytes.Store(0)
		<-time.After(10 * gossipEvery)
		idle := c.bytes.Load() / int64(len(nodes)) / 10
		require.Zero(t, c.pulls.Load())
		require.LessOrEqual(t, idle, int64(40), "bytes from an idle node in each period")

		away, outcast := nodes[len(nodes)-1].Site(), nodes[1]
		c.cut.Store(new(func(from, to cluster.Node) bool { return (from.Site() == away) != (to.Site() == away) }))
		require.NoError(t, Signer{r.authority, books[nodes[0]], nodes[0], new(sync.Mutex)}.Expel(outcast, "ana"))
		flooded := c.until(t, each, outcast)
		<-time.After(time.Minute)
		require.Equal(t, each, c.unaware(outcast))

		c.cut.Store(new(func(from, to cluster.Node) bool { return from.Site() == "s0" || to.Site() == "s0" })) // the signer's
		healed := c.until(t, 0, outcast)
		t.Logf("%d nodes: %d bytes a period when idle, flooded in %v, %v to a site that was cut off, %d pulls", len(nodes), idle, flooded, healed, c.pulls.Load())
	})
}

func TestNewsReachesASiteThatWasCutOff(t *testing.T) { spread(t, 10, 3) }

func TestASignersOwnNewAddressReachesANodeThatCannotPullFromIt(t *testing.T) {
	r := newRig(t, "a/1", "a/2")
	quiet := slog.New(slog.DiscardHandler)
	other := newKeeper(Config{Book: r.book(r.first), Identity: r.identities["a/2"], Log: quiet, Send: func(cluster.Node, []byte) {}})
	other.ask = func(context.Context, cluster.Node, any) (any, error) { return nil, context.DeadlineExceeded }
	s := r.signer("a/1")
	require.NoError(t, s.Readdress(cluster.Contact{Node: "a/1", Address: "new:1", API: "new:2"}, "ana", s.Now()))

	signer := newKeeper(Config{Book: s.book, Identity: r.identities["a/1"], Log: quiet, Send: func(_ cluster.Node, payload []byte) { other.Receive("a/1", payload) }})
	signer.tell(signer.View(), "a/2")
	require.NoError(t, other.lookInto(t.Context(), <-other.rumours))
	require.Equal(t, "new:1", other.View().Members["a/1"].Address)
}
