package catalog

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const patchPages = 256

func noise(seed byte, pages int) []byte {
	data := make([]byte, pages*page.Size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// An end is one node's catalog, which is not running.
type end struct {
	*Catalog
	t      testing.TB
	layers string
	public map[page.Hash]bool
}

func newEnd(t testing.TB, budget int64) *end {
	e := &end{t: t, layers: t.TempDir(), public: map[page.Hash]bool{}}
	library, err := image.OpenLibrary(e.layers)
	require.NoError(t, err)
	e.Catalog = New(Config{Library: library, Dir: t.TempDir(), Budget: budget, Log: slog.New(slog.DiscardHandler), Public: func() map[page.Hash]bool { return e.public }})
	return e
}

// lists makes an image of a disk, and sketches it.
func (e *end) lists(disk []byte) page.Hash {
	m, err := e.cfg.Library.Import(int64(len(disk)), nil)
	require.NoError(e.t, err)
	require.NoError(e.t, m.Write(0, disk))
	layers, err := m.Commit()
	require.NoError(e.t, err)
	e.public[layers[0]] = true
	e.look(e.t.Context())
	require.NoError(e.t, e.makeSketch(e.t.Context(), *find(*e.entries.Load(), codec.Layer(layers[0]))))
	return layers[0]
}

// A transfer is a session between two ends.
type transfer struct {
	*Offer
	view View
}

func (e *end) sendsTo(receiver *end, own ...page.Hash) transfer {
	e.look(e.t.Context())
	receiver.look(e.t.Context())
	offer := receiver.Offer(own)
	ids, _ := offer.Renew()
	return transfer{offer, e.View(own, func(id protocol.LayerID) bool { return slices.Contains(ids, id) })}
}

func (transfer) Old(page.Number, []byte) error { return os.ErrNotExist }

func (s transfer) encode(content []byte) []byte {
	pages := make([]codec.Page, len(content)/page.Size)
	for i := range pages {
		pages[i] = codec.Page{Number: page.Number(i), Hash: page.Sum(page.At(content, i)), Content: page.At(content, i)}
	}
	s.view.Refer(pages)
	matcher := codec.Matcher{Hints: s.view.Hints, Read: s.view.Read}
	if s.view.HasDeflated() {
		matcher.Recode(pages)
	}
	matcher.Match(pages)
	return codec.Encode(nil, pages, codec.Good)
}

// share checks that the content arrives, and returns the part of its size that it took.
func (s transfer) share(t *testing.T, content []byte) float64 {
	data := s.encode(content)
	b, err := codec.Decode(data, len(content)/page.Size, s)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content[:len(b.Content)], b.Content))
	return float64(len(data)) / float64(len(content))
}

// bothList returns two ends with an image of the disk.
func bothList(t testing.TB, budget int64, disk []byte) (sender, receiver *end, name page.Hash) {
	sender, receiver = newEnd(t, budget), newEnd(t, budget)
	receiver.lists(disk)
	return sender, receiver, sender.lists(disk)
}

func TestAPatchIsFoundInAnyOrderAndAtAnyOffsetAmongManyLayers(t *testing.T) {
	patch := noise(0, patchPages)
	blocks := slices.Collect(slices.Chunk(patch, page.Size))
	slices.Reverse(blocks)
	for name, budget := range map[string]int64{"ample": DefaultBudget, "one anchor for five blocks": 9 * 4 * bucketSize} {
		sender, receiver, _ := bothList(t, budget, patch)
		for i := range byte(8) {
			require.Equal(t, sender.lists(noise(1+i, 8)), receiver.lists(noise(1+i, 8)))
		}
		s := sender.sendsTo(receiver)
		require.Less(t, s.share(t, slices.Concat(blocks...)), 0.002, name)
		require.Less(t, s.share(t, patch[1001:]), 0.01, name)
		require.Greater(t, s.share(t, noise(99, patchPages)), 1.0, name)
		var sketches int64
		for _, e := range s.view.layers {
			sketches += int64(e.share * bucketSize)
		}
		require.LessOrEqual(t, sketches, budget)
	}
}

func TestALayerThatIsNotListedAtBothEndsServesOnlyTheDesktopsOnIt(t *testing.T) {
	patch := noise(0, patchPages)
	sender, receiver, name := bothList(t, DefaultBudget, patch)
	for _, e := range []*end{sender, receiver} {
		e.public[name] = false
		require.Greater(t, sender.sendsTo(receiver).share(t, patch), 1.0)
		require.Less(t, sender.sendsTo(receiver, name).share(t, patch[7:]), 0.01)
		e.public[name] = true
	}
}

func TestALayerThatIsRemovedInMidTransferIsWithdrawnAndStillRead(t *testing.T) {
	patch := noise(0, patchPages)
	sender, receiver, name := bothList(t, DefaultBudget, patch)
	s := sender.sendsTo(receiver)
	for _, e := range []*end{sender, receiver} {
		removed, err := e.cfg.Library.Remove(name, time.Now())
		require.True(t, removed, err)
		e.look(t.Context())
		e.dropSketches()
		require.NoFileExists(t, sketchPath(e.cfg.Dir, name))
	}
	ids, changed := s.Renew()
	require.True(t, changed && len(ids) == 0)
	require.Less(t, s.share(t, patch[7:]), 0.01)
}

func TestTheSketchOfALayerThatIsNoLongerListedLeavesRAM(t *testing.T) {
	e := newEnd(t, DefaultBudget)
	name := e.lists(noise(0, patchPages))
	delete(e.public, name)
	e.look(t.Context())
	e.dropSketches()
	require.Nil(t, e.sketchOf(name))
}

func TestDamageCostsOnlyBytes(t *testing.T) {
	patch := noise(0, patchPages)
	content := slices.Concat(patch, patch[7:])
	for kind, damage := range map[string]func(file []byte) []byte{
		"a block":   func(file []byte) []byte { file[layer.Offset(9)]++; return file },
		"an entry":  func(file []byte) []byte { file[layer.Offset(patchPages)+500]++; return file },
		"all":       func(file []byte) []byte { return noise(5, patchPages*2)[:len(file)] },
		"truncated": func([]byte) []byte { return nil },
	} {
		t.Run(kind, func(t *testing.T) {
			sender, receiver, name := bothList(t, DefaultBudget, patch)
			rot := func(path string) {
				file, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, damage(file), 0o600))
			}
			s := sender.sendsTo(receiver)
			back := receiver.sendsTo(sender)
			rot(image.LayerPath(receiver.layers, name))
			back.share(t, content)

			_, err := codec.Decode(s.encode(content), len(content), s)
			if kind == "an entry" { // the index is in RAM
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "is corrupt")
			}
			require.Greater(t, sender.sendsTo(receiver).share(t, patch), 1.0)
			require.True(t, receiver.cfg.Library.Lacks(name), "so it will be mended")
		})
	}
}

func TestALookupInASketchNeedsNoDisk(t *testing.T) {
	patch := noise(0, patchPages)
	sender, receiver, name := bothList(t, DefaultBudget, patch)
	before := sender.sendsTo(receiver).share(t, patch[7:])
	require.Less(t, before, 0.5)
	require.NoError(t, os.Truncate(sketchPath(sender.cfg.Dir, name), 0))
	require.InDelta(t, before, sender.sendsTo(receiver).share(t, patch[7:]), 0.001)
}

func TestADamagedSketchCostsOnlyBytes(t *testing.T) {
	patch := noise(0, patchPages)
	sender, receiver, name := bothList(t, DefaultBudget, patch)
	for _, file := range [][]byte{noise(1, bucketsOf(patchPages))[:bucketsOf(patchPages)*bucketSize], nil} {
		require.NoError(t, os.WriteFile(sketchPath(sender.cfg.Dir, name), file, 0o600))
		sender.sketches.Delete(name) // as at a restart
		require.Equal(t, file == nil, sender.loadSketch((*sender.entries.Load())[0]) != nil)
		require.Greater(t, sender.sendsTo(receiver).share(t, patch[7:]), 0.9)
		require.Less(t, sender.sendsTo(receiver).share(t, patch), 0.01)
	}
}

// archive returns the gzip file of some text in which each machine has its own stamps.
func archive(t testing.TB, machine uint64) []byte {
	var packed bytes.Buffer
	w, err := gzip.NewWriterLevel(&packed, 2)
	require.NoError(t, err)
	text, stamps := rand.New(rand.NewPCG(0, 0)), rand.New(rand.NewPCG(machine, 1))
	for i := range 100_000 {
		if fmt.Fprintf(w, "%x ", text.IntN(20_000)*0x9e3779b9); i%20_000 == 0 {
			fmt.Fprint(w, stamps.Uint64()>>stamps.IntN(60))
		}
	}
	require.NoError(t, w.Close())
	return packed.Bytes()[:packed.Len()/page.Size*page.Size]
}

func TestAFileThatEachMachineCompressesItselfIsMadeFromThePublishedOne(t *testing.T) {
	sender, receiver, _ := bothList(t, DefaultBudget, archive(t, 1))
	s, own := sender.sendsTo(receiver), archive(t, 2)
	require.Less(t, s.share(t, own), 0.15)
	require.Less(t, s.share(t, slices.Concat(own[40*page.Size:], noise(1, 3), own[:60*page.Size])), 0.3, "in pieces, which overlap")
}

func FuzzRecipes(f *testing.F) {
	sender, receiver, _ := bothList(f, DefaultBudget, archive(f, 1))
	s, own := sender.sendsTo(receiver), archive(f, 2)[:16*page.Size]
	data := s.encode(own)
	head, tail := data[:len(data)-64], data[len(data)-64:]
	f.Add(tail)
	f.Fuzz(func(t *testing.T, tail []byte) {
		if b, err := codec.Decode(slices.Concat(head, tail), 16, s); err == nil {
			require.True(t, bytes.Equal(own, b.Content))
		}
	})
}
