package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestPagesInBulkOutlastTheirBuffersAndTakeBoundedRoom(t *testing.T) {
	const pages = 128
	shelf := openShelf(t, t.TempDir())
	defer shelf.Close()
	small := spec
	small.MemoryBytes = 4 * pages * page.Size
	m, _ := take(t, shelf, small, testImage(t))
	var packed []store.Block
	for v := range noise + 4 {
		packed = append(packed, store.Pack(0, hashOf(v.content()), v.content()))
	}
	want := map[page.Number]page.Hash{}
	for round := range 3 * leastCached / pages {
		blocks := make([]store.Block, pages)
		for i := range blocks {
			blocks[i] = packed[(i+round)%len(packed)]
			blocks[i].Number = page.Number(round%2*pages + i)
			want[blocks[i].Number] = blocks[i].Hash
		}
		m.PutPacked(blocks, time.Now())
		m.mu.RLock()
		rooms := len(m.fresh.rooms)
		m.mu.RUnlock()
		require.LessOrEqual(t, rooms*pages, 2*leastCached)

		m.Hurry(true) // so that a page is overwritten where it lies, if it fits
		for _, b := range blocks[:len(packed)] {
			if b.Number%2 == 0 {
				put(m, b.Number, text+100)
				want[b.Number] = hashOf((text + 100).content())
			}
		}
		m.Hurry(false)
		for n, h := range want {
			require.Equal(t, h, get(t, m, n))
		}
	}
}

func TestAHostPassesNothingToItsSuccessorsHeir(t *testing.T) {
	st := status{plan: plan{heir: daemon{node: cluster.Node("a/3")}}}
	require.True(t, st.pushDue())
	st.yielding = true
	require.False(t, st.pushDue())
}
