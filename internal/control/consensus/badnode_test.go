package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// copyOf sends the censuses of another daemon with a node's name and log, which hears no answer.
func (g *group) copyOf(n *testNode, nonce uint64) {
	q := Census{Nonce: nonce, Term: n.Term(), Starting: true}
	var ask func()
	ask = func() {
		for _, other := range g.site.Nodes {
			if other != n.name {
				g.send(n.name, other, q)
			}
		}
		n.After(censusRepeat, ask)
	}
	ask()
}

func TestCopiesOfALeaderStopNoLogAndNoLease(t *testing.T) {
	for _, copies := range []uint64{1, 2} {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			g := newGroup(t, founded("a/1", "a/2", "a/3", "a/4"))
			original := g.nodes["a/1"]
			original.stand()
			g.run(time.Second)
			for nonce := range copies {
				g.copyOf(original, nonce+1)
			}
			records := func(entry string, nodes ...cluster.Node) {
				for range 2 * Lease / tick {
					g.run(tick)
					for _, name := range nodes {
						require.Greater(t, g.nodes[name].leased, g.now, "the lease of %s", name)
					}
				}
				g.nodes["a/4"].Submit([]byte(entry))
				g.run(time.Second)
				for _, name := range nodes {
					require.Contains(t, g.nodes[name].entries, entry, "at %s", name)
				}
			}
			records("first", g.site.Nodes...)
			for name, n := range g.nodes {
				require.Equal(t, n == original, n.Doubled(), name)
			}

			g.nodes[original.Leader()].HandOver(original.name)
			records("second", g.site.Nodes...)
			require.Equal(t, original.name, original.Leader(), "in a later term it leads as any other")
		})
	}
}

func TestRepliesDoNotPileUpBehindADiskThatIsOut(t *testing.T) {
	for name, begin := range map[string]func(*testNode) (mend func()){
		"it fails": func(n *testNode) func() { n.fillDisk(); return func() { n.fs.SetHook(nil) } },
		"it hangs": func(n *testNode) func() { n.log.busy = true; return n.log.resume },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t, founded("a/1", "a/2", "a/3"))
			leader, sick := g.nodes["a/1"], g.nodes["a/3"]
			leader.stand()
			mend := begin(sick)
			leader.Submit([]byte("first"))
			for range 5 * 60 {
				g.run(time.Second)
				require.LessOrEqual(t, len(sick.log.waiting), mostWaiting+2)
			}

			mend()
			g.nodes["a/2"].stopped = true
			leader.Submit([]byte("second"))
			g.run(time.Second)
			require.Equal(t, []string{"first", "second"}, leader.entries)
		})
	}
}
