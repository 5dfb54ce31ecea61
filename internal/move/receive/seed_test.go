package receive

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

const seededPages = 40*seedChunk + 3

// A husk is a guest with memory and no process.
type husk struct {
	guest.Guest
	region *memory.Region
}

func (h husk) Memory() *memory.Region  { return h.region }
func (h husk) Tracker() memory.Tracker { return memory.NewKernelTracker(h.region) }

func emptyMachine(t *testing.T) *machine.Machine {
	region, err := memory.Create(seededPages * page.Size)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, region.Close()) })
	m := &machine.Machine{Guest: husk{region: region}}
	require.NoError(t, m.Settle())
	return m
}

// A sparseCopy claims a page of ones here and there, and gives its content for each.
type sparseCopy struct {
	blank
	content byte
	read    func()
}

func (sparseCopy) Tree() *hashtree.Tree {
	tree, ones := hashtree.New(seededPages), page.Sum(bytes.Repeat([]byte{1}, page.Size))
	for n := seededPages - 1; n >= 0; n -= seedChunk / 2 {
		tree.Set(page.Number(n), ones)
	}
	return tree
}

func (c sparseCopy) Read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	c.read()
	for i := range numbers {
		copy(dst(i), bytes.Repeat([]byte{c.content}, page.Size))
	}
	return nil
}

func TestASeededProcessIsKnownByWhatItReallyHolds(t *testing.T) {
	claimed := sparseCopy{}.Tree()
	seeded := func(from sparseCopy) (held *hashtree.Tree) {
		synctest.Test(t, func(t *testing.T) {
			m := emptyMachine(t)
			pages, err := seedFrom(context.Background(), from, m)
			require.NoError(t, err)
			actual, err := m.Audit()
			require.NoError(t, err)
			held = m.Tree()
			require.Equal(t, actual.Root(), held.Root())
			require.EqualValues(t, pages, held.Len())
		})
		return held
	}
	require.Equal(t, claimed.Root(), seeded(sparseCopy{content: 1, read: func() {}}).Root())

	wrong := seeded(sparseCopy{content: 2, read: func() {}})
	require.Equal(t, claimed.Len(), wrong.Len())
	require.NotEqual(t, claimed.Root(), wrong.Root())

	slow := seeded(sparseCopy{content: 1, read: func() { time.Sleep(2 * seedSlack) }})
	require.Less(t, slow.Len(), claimed.Len()/2, "the link is quicker than that disk")
}
