package machine

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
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

			if rapid.Bool().Draw(t, "rehearsed") {
				_, err = m.Rehearse(t.Context())
				require.NoError(t, err)
			} else if sent, err := m.Scan(); assert.NoError(t, err) {
				require.Equal(t, sent.Root() == want.root(), m.Verify(t.Context(), sent.Root()) == nil)
			}
			tree, err := m.Scan()
			require.NoError(t, err)
			require.Equal(t, want.root(), tree.Root())

			require.NoError(t, m.Verify(t.Context(), tree.Root()))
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
	require.ErrorIs(t, m.Verify(ctx, m.Tree().Root()), context.Canceled)
}

// sparse returns a settled machine with a blind tracker, whose first page alone is filled.
func sparse(t testing.TB, size int64) *Machine {
	region, err := memory.Create(size)
	require.NoError(t, err)
	t.Cleanup(func() { region.Close() })
	m := &Machine{Guest: blind{&puppet{region: region}}}
	require.NoError(t, m.Fill([]page.Number{0}, ones))
	require.NoError(t, m.Settle())
	return m
}

var ones = bytes.Repeat([]byte{1}, page.Size)

func TestALargeMemoryIsCheckedToItsLastPageAndKeepsItsHoles(t *testing.T) {
	m := sparse(t, smallMemory+3*page.Size)
	root := m.Tree().Root()
	require.NoError(t, m.Verify(t.Context(), root))
	require.NoError(t, m.Memory().Write(page.Number(m.Memory().Pages()-1), ones))
	require.ErrorIs(t, m.Verify(t.Context(), root), ErrMissed)
	data, err := m.Memory().Data()
	require.NoError(t, err)
	require.Less(t, len(data), 1025, "which two huge pages would fill")
}

func TestAnotherScanDoesNotHideAMissedWriteFromTheCheck(t *testing.T) {
	m := sparse(t, 1<<20)
	sent := m.Tree().Root()
	require.NoError(t, m.Memory().Write(7, ones))
	_, err := m.Rehearse(t.Context()) // as a dry run's may, in the middle of a pause
	require.NoError(t, err)
	_, err = m.Scan()
	require.NoError(t, err)
	require.ErrorIs(t, m.Verify(t.Context(), sent), ErrMissed)
}

// A page that is filled after the pass stands for one that was swapped out during it.
func TestAPageThatWasNotInRAMIsCheckedToo(t *testing.T) {
	m := sparse(t, 1<<20)
	c := m.newCheck()
	require.NoError(t, c.read(t.Context(), 0, len(c.seen)))
	require.NoError(t, m.Memory().Write(7, ones))
	require.NoError(t, c.readSwapped(t.Context()))
	require.Equal(t, []page.Number{7}, m.suspects.take())
}

func TestLargeMemoriesAreCheckedInTurn(t *testing.T) {
	large, little := sparse(t, 2*smallMemory), sparse(t, smallMemory)
	end, ok := large.Turn()
	require.True(t, ok)
	_, ok = large.Turn()
	require.False(t, ok)
	_, ok = little.Turn()
	require.True(t, ok)
	end()
	end, ok = large.Turn()
	require.True(t, ok)
	end()
}

func TestADesktopBeyondItsHostsReachIsCalledImmobile(t *testing.T) {
	var p Pool
	require.NoError(t, p.Immobile(leastReach))
	require.Zero(t, p.reach.tried, "a small desktop costs no trial")
	require.ErrorContains(t, p.Immobile(4<<40), "can check about")
	require.NoError(t, p.Immobile(p.reach.bytes))
}

// The page stands for one whose fingerprint collides with that of what it replaced.
func TestNeitherSidesChecksumTrustsAFingerprint(t *testing.T) {
	m := sparse(t, 1<<20)
	before, twos := m.Tree().Root(), bytes.Repeat([]byte{2}, page.Size)
	require.NoError(t, m.Memory().Write(0, twos))
	m.fingerprints().note(0, twos, Sum(ones))
	require.NoError(t, m.Verify(t.Context(), before))
	actual, err := m.Audit()
	require.NoError(t, err)
	require.Equal(t, Sum(twos), actual.Get(0))

	m.fingerprints().note(0, twos, Sum(ones))
	require.NoError(t, m.Settle())
	require.Equal(t, Sum(twos), m.Tree().Get(0))
}

func TestAnOlderFingerprintFailsNoCheck(t *testing.T) {
	m := sparse(t, 1<<20)
	twos := bytes.Repeat([]byte{2}, page.Size)
	m.fingerprints().note(0, twos, Sum(twos)) // by a reader from before the pause
	require.NoError(t, m.Verify(t.Context(), m.Tree().Root()))
}
