package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestANodeThatSendsNothingFindsThatItHasLostItsWAN(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a", "b")
	far := []cluster.Node{"b/1", "b/2", "b/3"}
	for _, node := range append(far, "a/2") {
		bed.start(node)
	}
	idle := bed.start("a/1", bed.cutFrom(far[0]), bed.cutFrom(far[1]), bed.cutFrom(far[2]))
	require.Eventually(t, func() bool {
		idle.SoundWAN()
		return len(idle.Detoured(0)) > 0
	}, patience, 20*time.Millisecond)
}

// cutOnlyOutwards returns a node that still hears gossip, and a look at whether it has found that it has no way out.
func cutOnlyOutwards(t *testing.T) (idle *testNode, found func() bool) {
	bed := newTestbed(t, "a", "b")
	for _, node := range []cluster.Node{"a/2", "b/2", "b/3"} {
		bed.start(node)
	}
	idle = bed.start("a/1", bed.cutFrom("b/1"), bed.cutFrom("b/2"), bed.cutFrom("b/3"))
	gossip := bed.start("b/1")
	p, err := gossip.peer("a/1")
	require.NoError(t, err)
	p.way.finder.Heard(gossip.now().Add(time.Hour)) // so that, like gossip, its datagrams bring no knock
	repeat(gossip, idle, Datagram, "gossip")
	return idle, func() bool {
		gossip.Send("a/1", Datagram, []byte("gossip"))
		idle.SoundWAN()
		return len(idle.Detoured(0)) > 0
	}
}

func TestANodeThatHasLongHadNoAnswerFindsThatItHasLostItsWayOut(t *testing.T) {
	t.Parallel()
	idle, found := cutOnlyOutwards(t)
	idle.wanAnswered.Store(int64(idle.now().Add(-unansweredWAN)))
	require.Eventually(t, found, patience, 200*time.Millisecond)
}

func TestANodeThatSendsNothingFindsThatItHasLostOnlyItsWayOut(t *testing.T) {
	t.Parallel()
	idle, found := cutOnlyOutwards(t)
	idle.wanAnswered.Store(int64(idle.now())) // a node that has just started knocks at once
	openbug.Shows(t, "idle-wan-cut-no-alarm", func(t openbug.T) {
		require.Eventually(t, found, quietWAN+2*time.Second, 200*time.Millisecond)
	})
}

func TestTwoNodesThatHaveBothLostTheirWANReachEachOther(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a", "b")
	repeat(bed.start("a/2", bed.cutFrom("b/1")), bed.start("b/2", bed.cutFrom("a/1")), Datagram, "their neighbours do")
	from, to := bed.start("a/1", bed.cutFrom("b/1"), bed.cutFrom("b/2")), bed.start("b/1", bed.cutFrom("a/1"), bed.cutFrom("a/2"))
	openbug.Shows(t, "both-leaders-off-wan", func(t openbug.T) {
		require.Eventually(t, func() bool {
			from.Send("b/1", Datagram, []byte("hello"))
			return len(to.inbox) > 0
		}, 5*time.Second, 100*time.Millisecond)
	})
}
