package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

const (
	testDir   = "data/replica"
	testPages = hashtree.MaxPages
	window    = 4
)

var (
	// The model's pages lie in windows: at the start, across 4 GiB, and at the end.
	windows = []page.Number{0, 1<<20 - window/2, testPages - window}

	// smallSizes make a few Appends enough to fill segments and compact them.
	smallSizes = sizes{slack: 2 << 10, minSegment: 12 << 10, maxSegment: 12 << 10, step: 6 << 10}

	// contents has a page of zeros, and then random and compressible pages by turns.
	contents, packed = func() (contents [][]byte, packed []Block) {
		for i := range 7 {
			content := randomPage(uint64(i), min(i, 1)*page.Size/(4-i%2*3))
			contents, packed = append(contents, content), append(packed, Pack(0, page.Sum(content), content))
		}
		return contents, packed
	}()
)

// randomPage returns a page that starts with so many random bytes, and ends with zeros.
func randomPage(seed uint64, random int) []byte {
	content := make([]byte, page.Size)
	r := rand.New(rand.NewPCG(seed, 0))
	for i := range random {
		content[i] = byte(r.Uint32())
	}
	return content
}

// blockOf returns a block with one of contents or, for -1, one that drops the page.
func blockOf(n page.Number, content int) Block {
	if content < 0 {
		return Block{Number: n}
	}
	b := packed[content]
	b.Number = n
	return b
}

func stampOf(seq int) Stamp {
	if seq == 0 {
		return Stamp{}
	}
	return Stamp{Position: Position{Term: Term{Epoch: 1 << 40, Index: 7}, Seq: uint64(seq)}, Opened: 3}
}

func openSmall(t require.TestingT, fs vfs.FS) *Store {
	s, err := Open(fs, testDir, testPages)
	require.NoError(t, err)
	s.sizes = smallSizes
	return s
}

// A state maps pages to indexes into contents.
type state map[page.Number]int

func (want state) check(t require.TestingT, s *Store) {
	require.Equal(t, len(want), s.Len())
	untouched := bytes.Repeat([]byte{0xee}, page.Size)
	for _, first := range windows {
		dst := bytes.Repeat(untouched, window)
		hashes, err := s.Read(first, dst)
		require.NoError(t, err)
		for i := range window {
			content, hash := untouched, page.Absent
			if c, ok := want[first+page.Number(i)]; ok {
				content, hash = contents[c], packed[c].Hash
			}
			if hashes[i] != hash || !bytes.Equal(content, dst[i*page.Size:][:page.Size]) {
				require.Failf(t, "wrong content", "page %d", first+page.Number(i))
			}
		}
	}
}

// A model runs a store beside the list of states that it has been through.
type model struct {
	fs      *memfs.FS
	store   *Store
	random  *rand.Rand
	states  []state // after each Append, by its stamp
	durable int     // the oldest state that a crash may leave

	failIn int // counts operations down to the one that fails
	broken bool
}

var errInjected = errors.Join(syscall.ENOSPC, errors.New("injected"))

// hook cuts the power to a copy of the disk before every operation that changes
// it, and fails one operation when asked to.
func (m *model) hook(t *rapid.T) memfs.Hook {
	return func(op memfs.Op, _ string) error {
		if op == memfs.OpRead || op == memfs.OpClose {
			return nil
		}
		m.checkCrash(t)
		if m.failIn--; m.failIn == 0 {
			return errInjected
		}
		return nil
	}
}

func (m *model) checkCrash(t *rapid.T) {
	fs := m.fs.Clone()
	fs.Crash(m.random)
	m.recovered(t, openSmall(t, fs))
}

// recovered checks that a store just opened is in a state that it may be in, and returns which.
func (m *model) recovered(t *rapid.T, s *Store) int {
	seq := int(s.Stamp().Position.Seq)
	require.Equal(t, stampOf(seq), s.Stamp())
	require.True(t, m.durable <= seq && seq < len(m.states), "stamp %d, with %d synced", seq, m.durable)
	m.states[seq].check(t, s)
	return seq
}

// succeeded takes the outcome of a write, and checks that a failure is final.
func (m *model) succeeded(t *rapid.T, err error) bool {
	if err != nil {
		require.ErrorIs(t, err, errInjected)
		require.ErrorIs(t, m.store.Append(nil, Stamp{}), errInjected)
		require.ErrorIs(t, m.store.Sync(), errInjected)
		m.broken = true
	}
	return err == nil
}

func (m *model) append(t *rapid.T) {
	next := maps.Clone(m.states[len(m.states)-1])
	var blocks []Block
	for range rapid.IntRange(0, 6).Draw(t, "blocks") {
		n, content := windows[m.random.IntN(len(windows))]+page.Number(m.random.IntN(window)), m.random.IntN(len(contents)+2)-2
		blocks = append(blocks, blockOf(n, content))
		if next[n] = content; content < 0 {
			delete(next, n)
		}
	}
	m.states = append(m.states, next)
	if m.succeeded(t, m.store.Append(blocks, stampOf(len(m.states)-1))) {
		next.check(t, m.store)
	}
}

func (m *model) sync(t *rapid.T) {
	if m.succeeded(t, m.store.Sync()) {
		m.durable = len(m.states) - 1
	}
}

func (m *model) tidy(t *rapid.T) {
	for range rapid.IntRange(1, 8).Draw(t, "steps") {
		if _, err := m.store.Tidy(); !m.succeeded(t, err) {
			return
		}
	}
	now := m.states[len(m.states)-1]
	now.check(t, m.store)

	numbers, tree := slices.Sorted(maps.Keys(now)), hashtree.New(testPages)
	blocks, err := m.store.Get(numbers)
	require.NoError(t, err)
	for i, n := range numbers {
		require.Equal(t, blockOf(n, now[n]), blocks[i])
		tree.Set(n, blocks[i].Hash)
	}
	require.Equal(t, tree.Root(), m.store.Tree().Root())
}

// reopen starts the store again, as after its daemon died or, with crash, its machine.
func (m *model) reopen(t *rapid.T, crash bool) {
	if crash {
		m.fs.Crash(m.random)
	}
	s, err := Open(m.fs, testDir, testPages)
	if errors.Is(err, errInjected) {
		s, err = Open(m.fs, testDir, testPages)
	}
	require.NoError(t, err)
	s.sizes = smallSizes
	m.store, m.broken, m.durable = s, false, m.recovered(t, s)
	m.states = m.states[:m.durable+1]
}

func TestStoreMatchesItsModelThroughCrashesAndFailures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{fs: memfs.New(), states: []state{{}}, failIn: rapid.IntRange(0, 20).Draw(t, "failIn")}
		m.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		m.fs.SetHook(m.hook(t))
		m.reopen(t, false)
		for range 16 {
			switch action := m.random.IntN(16); {
			case m.broken || action == 0:
				m.reopen(t, m.random.IntN(3) == 0)
			case action == 1:
				m.failIn = 1 + m.random.IntN(10)
			case action < 4:
				m.sync(t)
			case action < 8:
				m.tidy(t)
			default:
				m.append(t)
			}
		}
		m.checkCrash(t)
	})
}
