package workload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Page 0 of memory holds stateMagic, whose last byte is the version, a big-endian uint16
// length, and the state in CBOR. The work lands on the other pages.
const (
	stateMagic = "DDSTATE\x01"
	firstPage  = 1
)

// The bounds of Interval.
const (
	minInterval = 10 * time.Millisecond
	maxInterval = 200 * time.Millisecond
)

// Memory is a desktop's memory.
type Memory struct {
	Bytes       []byte
	BeforeWrite func(page.Number) // called before each write to a page
	Tape        Tape              // nil unless a recording fills it; it must fit, as Profile.Sized sees to
}

// Counters measure a desktop's life since it booted.
type Counters struct {
	Epoch           cluster.Epoch // in which it last ran; zero at first
	Steps           uint64        // calls of Advance
	Scheduled, Done uint64        // touches
}

// state is all that a desktop needs to continue.
type state struct {
	Booted   cluster.Epoch
	Counters Counters
	Profile  Profile
	Palette  palette
	Memory   memoryState
	Replay   replayState
	Disk     diskState
	JobID    uint64
	Task     *task        // nil once finished
	SpreadID uint64       `cbor:",omitempty"`
	Spreads  []*spreading `cbor:",omitempty"`
}

// A Workload is a running desktop's activity. It is for one goroutine at a time.
type Workload struct {
	s      state
	memory Memory
	pages  int
	hot    zipf // follows from the profile
}

// Boot starts a desktop on memory that is all zeros and at least MinMemory long, with a disk of
// diskBytes. The profile must pass Check. The seed must be the same at each boot from one disk;
// the epoch makes each boot's content its own.
func Boot(m Memory, diskBytes int64, p Profile, key Key, seed uint64, epoch cluster.Epoch) *Workload {
	w := &Workload{memory: m, pages: len(m.Bytes) / page.Size}
	w.s = state{
		Booted:  epoch,
		Profile: p,
		Palette: palette{Key: key, Seed: seed, BaseBlocks: p.BaseBlocks(), FillMix: p.OverlayMix},
		Memory:  memoryState{Source: key.source(streamMemory, seed, uint64(epoch)), Filled: firstPage},
		Disk:    diskState{Source: key.source(streamDisk, seed, uint64(epoch))},
	}
	w.s.Memory.HotKey = w.s.Memory.Source.Uint64()
	if m.Tape != nil {
		w.s.Memory.Filled, w.s.Replay.Due = w.pages, m.Tape.Due(0)
	}
	if !p.DiskOff {
		w.s.Disk.Layout = Layout{Blocks: int(diskBytes / page.Size)}
		w.s.Palette.Filled = min(max(pages(p.OverlayMiB), firstSlot), w.s.Disk.Layout.slots())
	}
	w.sizeHotSet()
	w.planBurst()
	return w
}

// Saved reports whether memory holds a desktop to Continue, rather than zeros to Boot on.
func Saved(m Memory) bool { return !page.IsZero(m.Bytes[:page.Size]) }

// Continue takes up a desktop where Save left it. Its cost does not depend on the size of memory.
func Continue(m Memory) (*Workload, error) {
	rest, ok := bytes.CutPrefix(m.Bytes[:page.Size], []byte(stateMagic))
	if !ok {
		return nil, errors.New("memory is neither zeros nor a stand-in desktop of this version")
	}
	w := &Workload{memory: m, pages: len(m.Bytes) / page.Size}
	size := min(int(binary.BigEndian.Uint16(rest)), len(rest)-2)
	err := cbor.Unmarshal(rest[2:][:size], &w.s)
	if err == nil {
		err = w.check()
	}
	if err != nil {
		return nil, fmt.Errorf("read the desktop's state from its memory: %w", err)
	}
	w.sizeHotSet()
	return w, nil
}

func (w *Workload) check() error {
	s, disk := &w.s, &w.s.Disk
	ok := ascending(firstPage, s.Memory.Filled, w.pages) && s.Memory.Age >= 0 && s.Memory.Backlog >= 0 &&
		ascending(0, disk.Used, disk.Layout.slots()) && ascending(0, disk.Reserved, disk.Layout.slots()) &&
		ascending(0, s.Palette.Filled, disk.Layout.slots(), pages(MaxSizeMiB)) &&
		s.Palette.BaseBlocks >= 0 && s.Palette.FillMix.valid()
	ok = ok && ascending(0, s.Memory.Lent, w.pages-firstPage-1) && ascending(0, disk.Sought, disk.Layout.Blocks/ExtentBlocks) &&
		(disk.Lent == 0 || disk.Sought > 0 && disk.Used == 0 && disk.Lent > 0 || ascending(firstSlot, disk.Lent, disk.Used-ExtentBlocks))
	if t := s.Task; ok && t != nil {
		ok = t.Pages.within(w.pages-firstPage) && t.Slots.within(max(disk.Used-firstSlot, 0)) && t.Read >= 0 && t.Patch.valid()
	}
	for _, spread := range s.Spreads {
		ok = ok && spread.fits(w.pages-firstPage, max(disk.Used-firstSlot, 0))
	}
	if !ok {
		return errors.New("it does not fit this memory and disk")
	}
	return errors.Join(w.checkTape(), s.Profile.Check())
}

func ascending(values ...int) bool { return slices.IsSorted(values) }

// Save writes the desktop's state to its memory. With no Batch outstanding,
// memory and disk are then all there is to the desktop.
func (w *Workload) Save() error {
	body, err := cbor.Marshal(&w.s)
	if err != nil {
		return err
	}
	saved := append(binary.BigEndian.AppendUint16([]byte(stateMagic), uint16(len(body))), body...)
	if len(saved) > page.Size {
		return fmt.Errorf("the desktop's state takes %d bytes, more than its page", len(saved))
	}
	copy(w.writable(0), saved)
	return nil
}

// Counters returns the desktop's counters.
func (w *Workload) Counters() Counters { return w.s.Counters }

// Booted returns the epoch in which the desktop booted.
func (w *Workload) Booted() cluster.Epoch { return w.s.Booted }

// SetEpoch records the epoch in which the desktop now runs.
func (w *Workload) SetEpoch(e cluster.Epoch) { w.s.Counters.Epoch = e }

// Behave changes the desktop's behaviour to that of p, which must pass Check.
func (w *Workload) Behave(p Profile) {
	old := w.s.Profile
	w.s.Profile = old.Behaving(p)
	w.sizeHotSet()
	if p.Burst != old.Burst {
		w.planBurst()
	}
}

// Ready reports whether the boot is over: memory is filled and the disk is formatted.
func (w *Workload) Ready() bool {
	return w.filled() && (w.s.Disk.Reserved > 0 || w.s.Disk.Layout.slots() == 0)
}

// Advance makes due the work of the time for which the desktop has run since the last call.
func (w *Workload) Advance(elapsed time.Duration) {
	w.s.Counters.Steps++
	w.scheduleTouches(elapsed)
	w.scheduleRequests(elapsed)
	w.scheduleSpreads(elapsed)
}

// Interval returns how long to wait before the next Advance: long enough
// for a slow desktop to cost nothing, and short enough for a fast one to be smooth.
func (w *Workload) Interval() time.Duration {
	const touchesPerWake = 16
	if w.replaying() && w.s.Replay.Due < w.memory.Tape.Due(w.s.Replay.Age+maxInterval) {
		return minInterval
	}
	p := &w.s.Profile
	wakes := w.touchRate() / touchesPerWake
	if !p.DiskOff {
		wakes = max(wakes, (p.DiskWriteKiBS+p.DiskReadKiBS)/p.DiskWriteKiB[1])
	}
	return max(time.Duration(min(float64(time.Second)/wakes, float64(maxInterval))), minInterval)
}
