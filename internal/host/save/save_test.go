package save

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

func TestALoadedGuestIsSettledAndKeepsItsHoles(t *testing.T) {
	r := newRig(t, testPages)
	k, m := r.saved(a), r.guest()
	require.NoError(t, r.stores[a].Load(t.Context(), k, nil, m))
	filled, err := m.Memory().Data()
	require.NoError(t, err)
	require.Subset(t, filled, []page.Number{text, noise, far, last})
	require.NotContains(t, filled, page.Number(stretchPages))
	require.Equal(t, k.Root, m.Tree().Root())
	require.NoError(t, m.Verify(t.Context(), k.Root))

	r.pages++
	require.ErrorContains(t, r.load(k, a), "the guest has")
}

func TestFullStretchesLoadWholeAndTheEmptyOnesBetweenThemTakeNoRAM(t *testing.T) {
	const empty = hugeAhead + 1
	r := newRig(t, (empty+2)*stretchPages)
	m := r.guest()
	for _, stretch := range []int{empty - 1, empty + 1} {
		require.NoError(t, m.Memory().Write(page.Number(stretch*stretchPages), bytes.Repeat(contentOf(text), stretchPages)))
	}
	k, err := r.stores[a].WriteMachine(t.Context(), m)
	require.NoError(t, err)
	m = r.guest()
	require.NoError(t, r.stores[b].Load(t.Context(), k, []cluster.Node{a}, m))
	filled, err := m.Memory().Filled()
	require.NoError(t, err)
	require.Equal(t, 2*stretchPages, filled)
	require.NoError(t, m.Verify(t.Context(), k.Root))
}

func TestAMemoryOfZerosIsASaveLikeAnyOther(t *testing.T) {
	r := newRig(t, testPages)
	k, err := r.stores[a].WriteMachine(t.Context(), r.guest())
	require.NoError(t, err)
	require.NoError(t, r.load(k, b, a))
}

func TestCopiesThatHaveRottedInDifferentPagesMakeAWholeOne(t *testing.T) {
	r := newRig(t, testPages)
	k := r.saved(a, b)
	r.rot(k, a, noise)
	r.rot(k, b, far)
	require.ErrorIs(t, r.load(k, a), ErrGone)
	for _, at := range everyNode {
		require.NoError(t, r.load(k, at, everyNode...))
	}
	for _, at := range slices.Backward(everyNode) {
		require.NoError(t, r.stores[a].Secure(t.Context(), k, at, everyNode))
		require.NoError(t, r.load(k, at))
	}
}

func TestASaveIsGoneOnlyOnceEveryNodeHasSaidSo(t *testing.T) {
	for name, spoil := range map[string]func(*rig, Key, cluster.Node){
		"rotten":  func(r *rig, k Key, at cluster.Node) { r.rot(k, at, far) },
		"removed": func(r *rig, k Key, at cluster.Node) { require.NoError(t, r.stores[at].Remove(k)) },
		"cut":     func(r *rig, k Key, at cluster.Node) { r.change(k, at, func(f []byte) []byte { return f[:len(f)-1] }) },
	} {
		r := newRig(t, testPages)
		k := r.saved(a, b)
		spoil(r, k, a)
		spoil(r, k, b)
		attempts := func() []error {
			return []error{r.load(k, a, b), r.stores[a].Secure(t.Context(), k, a, everyNode), r.stores[a].Secure(t.Context(), k, c, everyNode)}
		}
		for _, err := range attempts() {
			require.ErrorIs(t, err, ErrGone, name)
		}
		r.down.Store(b, true)
		for _, err := range attempts() {
			require.ErrorContains(t, err, "no answer", name)
			require.NotErrorIs(t, err, ErrGone, name)
		}
	}
}

func TestADiskThatGivesAnErrorMayYetHaveTheSave(t *testing.T) {
	r := newRig(t, testPages)
	k := Key{"alice", "0a", page.Zero}
	path, _ := r.stores[b].path(k)
	require.NoError(t, os.Symlink(path, path))
	for _, at := range []cluster.Node{a, b} {
		err := r.load(k, at, a, b)
		require.ErrorContains(t, err, "too many levels")
		require.NotErrorIs(t, err, ErrGone)
	}
}

func TestAnotherMemoryUnderASavesNameIsRefused(t *testing.T) {
	r := newRig(t, testPages)
	k := r.saved(a)
	other := Key{k.Name, k.ID, page.Zero}
	require.NoError(t, os.Rename(filepath.Join(r.stores[a].cfg.Dir, k.file()), filepath.Join(r.stores[a].cfg.Dir, other.file())))
	require.ErrorIs(t, r.load(other, a), ErrGone)
}

func TestAMoveReadsASaveAndWritesItElsewhere(t *testing.T) {
	r := newRig(t, testPages)
	k := r.saved(a)
	read := func(numbers ...page.Number) (found []page.Hash, content []byte, written error) {
		pages, end, err := r.stores[b].Read(t.Context(), k, []cluster.Node{a})
		require.NoError(t, err)
		defer end()
		content = bytes.Repeat([]byte{1}, len(numbers)*page.Size)
		return pages.Read(numbers, func(i int) []byte { return page.At(content, i) }), content, r.stores[c].Write(t.Context(), k, pages)
	}
	found, content, err := read(noise, zeros, far, last)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(contentOf(noise), contentOf(zeros), contentOf(far), contentOf(last)), content)
	require.Equal(t, []page.Hash{page.Sum(contentOf(noise)), page.Absent, page.Sum(contentOf(far)), page.Sum(contentOf(last))}, found)

	r.rot(k, a, noise)
	found, content, err = read(text, noise)
	require.ErrorContains(t, err, "has the root")
	require.Equal(t, slices.Concat(contentOf(text), contentOf(zeros)), content)
	require.Equal(t, []page.Hash{page.Sum(contentOf(text)), page.Absent}, found)
	require.NoError(t, r.load(k, c), "a write that fails leaves the earlier copy")
}

func TestAWriteThatEndsEarlyLeavesNothing(t *testing.T) {
	r := newRig(t, testPages)
	k, s := r.saved(a), r.stores[b]
	s.space = func(string) (size, free int64, _ error) { return 1 << 40, 1 << 30, nil }
	require.ErrorIs(t, r.stores[a].Secure(t.Context(), k, b, everyNode), ErrNoRoom)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := s.WriteMachine(ended, r.guest())
	require.ErrorIs(t, err, context.Canceled)
	left, err := os.ReadDir(s.cfg.Dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestARestartKeepsSavesAndRemovesDrafts(t *testing.T) {
	r := newRig(t, testPages)
	k, cfg := r.saved(a), r.stores[a].cfg
	draft := filepath.Join(cfg.Dir, "7"+draftSuffix)
	require.NoError(t, os.WriteFile(draft, nil, 0o600))
	require.Equal(t, []Key{k}, r.stores[a].List())
	s, err := Open(cfg)
	require.NoError(t, err)
	require.NoFileExists(t, draft)
	require.Equal(t, []Key{k}, s.List())
	require.NoError(t, errors.Join(s.Remove(k), s.Remove(k)))
	require.Empty(t, s.List())
	require.ErrorContains(t, s.Remove(Key{Name: "../alice"}), "no desktop's name")
}

// inRAM is a file.
type inRAM []byte

func (inRAM) Close() error { return nil }

func (f inRAM) read(p []byte, offset int64) error {
	if offset+int64(len(p)) > int64(len(f)) {
		return errDamaged
	}
	copy(p, f[offset:])
	return nil
}

// The checksums are made to fit, so that only the hashes stand in the way.
func FuzzATableGivesTheSavedPagesOrNone(f *testing.F) {
	r := newRig(f, testPages)
	k := r.saved(a)
	stored, err := os.ReadFile(filepath.Join(r.stores[a].cfg.Dir, k.file()))
	require.NoError(f, err)
	h, err := decodeHead(stored)
	require.NoError(f, err)
	table := stored[h.Offset:][:h.Length]
	f.Add(table, h.Pages)
	for i := range table {
		spoilt := slices.Clone(table)
		spoilt[i] ^= 0x11
		f.Add(spoilt, h.Pages)
	}
	f.Fuzz(func(t *testing.T, table []byte, pages uint32) {
		spoilt := slices.Concat(stored[:h.Offset], table, make([]byte, page.Size))
		copy(spoilt, head{h.Magic, version, pages, h.Offset, int64(len(table)), record.Checksum(table)}.encode())
		r := &reader{copies: []*replica{newReplica(a, k, func() (file, error) { return inRAM(spoilt), nil })}}
		if err := r.findTree(); err != nil {
			require.ErrorIs(t, err, ErrGone)
			return
		}
		for _, n := range []page.Number{text, noise, zeros, far, last} {
			content := make([]byte, page.Size)
			if r.Read([]page.Number{n}, func(int) []byte { return content })[0] != page.Absent {
				require.Equal(t, contentOf(n), content)
			}
		}
	})
}
