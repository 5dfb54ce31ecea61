package machine

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

// A blind guest's tracker is the kernel's with no view, and so misses every write.
type blind struct{ *puppet }

func (b blind) Tracker() memory.Tracker { return memory.NewKernelTracker(b.region) }

// Pages of zeros are written as holes, which the comparing tracker misses too.
func TestAScanAfterACheckIsExactWhateverTheTrackerMissed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPuppet(t, guest.Config{})
		defer p.Close()
		m, want := &Machine{Guest: p}, new(model)
		if rapid.Bool().Draw(t, "blind") {
			m.Guest = blind{p}
		}
		if rapid.Bool().Draw(t, "arrived") {
			require.NoError(t, m.Fill(want.change(t)))
			require.NoError(t, m.Settle())
			require.NoError(t, m.Fill(want.change(t)))
			numbers, content := want.change(t)
			require.NoError(t, m.FillHashed(numbers, sums(content, page.Sum), content))
		}
		for range 4 {
			numbers, content := want.change(t)
			require.NoError(t, m.write(numbers, content, func(int, int, bool) error { return nil }))

			// Neither of these may pass a page for one that the tree has.
			require.NoError(t, m.ReadHashed(numbers, make([]page.Hash, len(numbers)), content))
			_, err := m.Audit()
			require.NoError(t, err)

			_, err = m.Check(t.Context(), rapid.Bool().Draw(t, "hurry"))
			require.NoError(t, err)
			tree, err := m.Scan()
			require.NoError(t, err)
			require.Equal(t, want.root(), tree.Root())

			_, err = m.Check(t.Context(), true)
			require.NoError(t, err)
			require.Empty(t, m.suspects.take(), "a page that has not changed would be hashed again")
		}
	})
}

func TestACheckThatRunsOutOfTimeFails(t *testing.T) {
	p := newPuppet(t, guest.Config{})
	defer p.Close()
	m := &Machine{Guest: p}
	require.NoError(t, m.Fill([]page.Number{0}, bytes.Repeat([]byte{1}, page.Size)))
	require.NoError(t, m.Settle())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := m.Check(ctx, true)
	require.ErrorIs(t, err, context.Canceled)
}
