package workload

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const tick = 10 * time.Millisecond

// A machine runs a workload on a virtual clock, and notes what it does.
type machine struct {
	*Workload
	t       *testing.T
	ram     []byte
	disk    []byte
	touched map[page.Number]int
	written map[page.Number]int
	read    map[page.Number]int
}

func profile(t *testing.T, text string, memoryMiB, diskMiB int64) Profile {
	p, err := Parse(text, memoryMiB*mib, diskMiB*mib)
	require.NoError(t, err)
	return p
}

func newMachine(t *testing.T, ram, disk []byte) (*machine, Memory) {
	m := &machine{t: t, ram: ram, disk: disk}
	m.forget()
	return m, Memory{Bytes: ram, BeforeWrite: func(n page.Number) { m.touched[n]++ }}
}

func boot(t *testing.T, p Profile) *machine { return bootFrom(t, p, make([]byte, p.DiskBytes())) }

func bootFrom(t *testing.T, p Profile, disk []byte) *machine {
	m, memory := newMachine(t, make([]byte, p.MemoryBytes()), disk)
	m.Workload = Boot(memory, int64(len(disk)), p, testKey, 7, 1)
	for !m.Ready() {
		m.step()
		m.serve()
	}
	return m
}

func (m *machine) step() bool {
	more, err := m.Step()
	require.NoError(m.t, err)
	return more
}

func (m *machine) forget() {
	m.touched, m.written, m.read = map[page.Number]int{}, map[page.Number]int{}, map[page.Number]int{}
}

func (m *machine) serve() bool {
	b := m.NextBatch()
	if b == nil {
		return false
	}
	for i := range b.Requests {
		r := &b.Requests[i]
		r.Prepare()
		blocks, counts := m.disk[r.First.Offset():][:len(r.Data)], m.read
		if r.Write {
			copy(blocks, r.Data)
			counts = m.written
		}
		copy(r.Data, blocks)
		for n := range page.Number(r.Count) {
			counts[r.First+n]++
		}
	}
	require.NoError(m.t, b.Commit())
	return true
}

// turns does a bounded amount of work, however much is due.
func (m *machine) turns(n int) {
	for range n {
		m.Advance(tick)
		m.step()
		m.serve()
	}
}

func (m *machine) run(d time.Duration) {
	for range d / tick {
		m.Advance(tick)
		for m.step() || m.serve() {
			continue
		}
	}
}

func sum(counts map[page.Number]int) (total int) {
	for _, n := range counts {
		total += n
	}
	return total
}

func blockSet(data []byte) map[uint64]bool {
	set := map[uint64]bool{}
	for p := range slices.Chunk(data, page.Size) {
		set[xxh3.Hash(p)] = true
	}
	return set
}

func TestBootFollowsTheMixes(t *testing.T) {
	p := profile(t, `overlay_mib = 4
		overlay_mix = { random = 100 }
		memory_mix = { zero = 10, base = 15, own_disk = 20, text = 25, random = 30 }`, 16, 16)
	m := boot(t, p)
	require.Len(t, m.written, 4*mib/page.Size)

	image := make([]byte, p.DiskBytes())
	testKey.Base(0, image)
	base, overlay := blockSet(image), blockSet(m.disk)
	var got Mix
	for p := range slices.Chunk(m.ram, page.Size) {
		share := &got.Random
		switch {
		case page.IsZero(p):
			share = &got.Zero
		case base[xxh3.Hash(p)]:
			share = &got.Base
		case overlay[xxh3.Hash(p)]:
			share = &got.OwnDisk
		case bytes.HasSuffix(p, textFiller):
			share = &got.Text
		}
		*share += 100 / float64(m.pages)
	}
	require.InDeltaSlice(t, []float64{10, 15, 20, 25, 30}, []float64{got.Zero, got.Base, got.OwnDisk, got.Text, got.Random}, 2)
}

func TestSteadyWorkFollowsTheProfile(t *testing.T) {
	m := boot(t, profile(t, `dirty_mib_s = 10
		hot_mib = 0.25
		hot_percent = 90
		zipf = 0
		burst = { every = "0s" }
		disk_write_kib_s = 1600
		disk_write_kib = [4, 12]
		disk_read_kib_s = 80`, 16, 32))
	_, before := m.Overlay()
	m.forget()
	m.run(10 * time.Second)

	require.InDelta(t, 25600, sum(m.touched), 1)
	require.Equal(t, m.Counters().Scheduled, m.Counters().Done)
	hot, hotTouches := 0, 0
	for _, n := range m.touched {
		if n > 100 {
			hot, hotTouches = hot+1, hotTouches+n
		}
	}
	require.Equal(t, 64, hot)
	require.InEpsilon(t, 0.9*25600, hotTouches, 0.02)
	require.InEpsilon(t, 4000, sum(m.written), 0.02)
	require.InEpsilon(t, 200, sum(m.read), 0.02)
	_, after := m.Overlay()
	require.InEpsilon(t, 400, after-before, 0.2)
}

func TestTouchesAreSmall(t *testing.T) {
	m := boot(t, profile(t, "memory_mix = { zero = 100 }\nrewrite_percent = 0\ntouch_bytes = 20.5\nhot_percent = 0\ndisk_off = true", 16, 1))
	m.run(100 * time.Millisecond)
	require.InEpsilon(t, 20.5*float64(m.Counters().Done), len(m.ram)-bytes.Count(m.ram, []byte{0}), 0.02)
	require.Empty(t, m.read)
	require.Empty(t, m.written)
}

func TestBurstsAddToTheRate(t *testing.T) {
	m := boot(t, profile(t, "dirty_mib_s = 0.390625\nburst = { every = '1s', length = '100ms', factor = 4 }\ndisk_off = true", 1, 1))
	m.run(500 * time.Second)
	require.InEpsilon(t, 1.3*100*500, m.Counters().Done, 0.03)
}

func TestHotSetDrifts(t *testing.T) {
	m := boot(t, profile(t, "dirty_mib_s = 100\nhot_mib = 0.25\nhot_percent = 100\nzipf = 0\nhot_drift = '1s'\ndisk_off = true", 4, 1))
	m.forget()
	m.run(3 * time.Second)
	require.InDelta(t, 4*64, len(m.touched), 4)
}

func TestStarvedDesktopLosesWork(t *testing.T) {
	m := boot(t, profile(t, "burst = { every = '0s' }", 1, 1))
	m.Advance(10 * maxBacklog)
	m.run(tick)
	require.InEpsilon(t, 0.1, float64(m.Counters().Done)/float64(m.Counters().Scheduled), 0.1)
}

func TestChurnRewritesDistinctPagesOnce(t *testing.T) {
	m := boot(t, profile(t, "dirty_mib_s = 0\ndisk_write_kib_s = 0\noverlay_mib = 4", 4, 8))
	m.Lend(mib)
	m.forget()
	job := Job{ID: 1, MemoryPercent: 30, OverlayPercent: 10}
	for _, finished := range []uint64{1, 0} {
		m.Take(job)
		require.Zero(t, m.Finished())
		m.run(tick)
		require.Equal(t, finished, m.Finished())
		require.Equal(t, []int{307, 307, 102, 102}, []int{len(m.touched), sum(m.touched), len(m.written), sum(m.written)})
	}
}

func TestRebootKeepsTheDiskAndKnowsEveryWrittenBlock(t *testing.T) {
	p := profile(t, "overlay_mib = 0.5\ndisk_write_kib_s = 4000\ndisk_read_kib_s = 0", 1, 8)
	first := boot(t, p)
	first.run(5 * time.Second)

	p.DiskWriteKiBS = 0
	second := bootFrom(t, p, slices.Clone(first.disk))
	second.Take(Job{ID: 1, ReadBack: true})
	second.run(tick)
	require.EqualValues(t, 1, second.Finished())
	require.True(t, bytes.Equal(first.disk[page.Size:], second.disk[page.Size:]))
	for n := range first.written {
		require.Contains(t, second.read, n)
	}
}

func TestContinuesExactly(t *testing.T) {
	stayed := boot(t, profile(t, "hot_drift = '1s'\nburst = { every = '50ms', length = '20ms' }\ndisk_write_kib_s = 2000", 2, 8))
	stayed.Take(Job{ID: 1, MemoryPercent: 90, OverlayPercent: 90, ReadBack: true})
	stayed.turns(3)
	require.NoError(t, stayed.Save())

	moved, memory := newMachine(t, slices.Clone(stayed.ram), slices.Clone(stayed.disk))
	require.True(t, Saved(memory))
	var err error
	moved.Workload, err = Continue(memory)
	require.NoError(t, err)
	for _, m := range []*machine{stayed, moved} {
		m.run(time.Second)
		require.EqualValues(t, 1, m.Finished())
		require.NoError(t, m.Save())
	}
	require.True(t, bytes.Equal(stayed.ram, moved.ram))
	require.True(t, bytes.Equal(stayed.disk, moved.disk))
}

func FuzzContinue(f *testing.F) {
	seed := Memory{Bytes: make([]byte, MinMemory), BeforeWrite: func(page.Number) {}}
	require.NoError(f, Boot(seed, mib, Default(), testKey, 1, 1).Save())
	f.Add(bytes.TrimRight(seed.Bytes, "\x00"))
	f.Fuzz(func(t *testing.T, saved []byte) {
		m, memory := newMachine(t, make([]byte, MinMemory), nil)
		copy(m.ram, saved)
		w, err := Continue(memory)
		if err != nil {
			return
		}
		for range 10 {
			w.Advance(tick)
			_, err := w.Step()
			require.NoError(t, err)
			w.NextBatch()
		}
		require.NoError(t, w.s.Profile.Check())
	})
}

func FuzzSuperblock(f *testing.F) {
	f.Add([]byte(superMagic + "\x01\x00\x00\x00\x00\x00\x00\x00\x09"))
	f.Fuzz(func(t *testing.T, start []byte) {
		block := make([]byte, page.Size)
		copy(block, start)
		reserved, lent, _ := Layout{Blocks: 1000}.decodeSuperblock(block)
		require.True(t, ascending(0, reserved, 1000))
		require.True(t, lent == 0 || ascending(ExtentBlocks, lent, reserved-ExtentBlocks))
	})
}
