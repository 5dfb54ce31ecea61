package workload

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Tape is a recording of a memory and its writes, as a *tape.Tape has it.
type Tape interface {
	Pages() int
	Due(age time.Duration) int
	Play(record int, writable func(page.Number) []byte) error
}

// replayState is a desktop's place in its tape, which is no part of the desktop.
type replayState struct {
	Age         time.Duration // for which it has been replaying since its boot ended
	Played, Due int           // records
}

// Sized returns p for a desktop that replays a memory of this many pages and whose base image has diskBytes.
// The recorded pages follow the one that holds the desktop's state.
func (p Profile) Sized(memoryPages int, diskBytes int64) Profile {
	p.MemoryMiB = float64(max((firstPage+memoryPages)*page.Size, MinMemory)) / mib
	p.DiskMiB = float64(page.Count(diskBytes)) * page.Size / mib
	p.BaseDataMiB, p.OverlayMiB = p.DiskMiB, min(p.OverlayMiB, p.DiskMiB)
	return p
}

func (w *Workload) checkTape() error {
	t, r := w.memory.Tape, w.s.Replay
	switch {
	case t == nil && r == replayState{}:
	case t == nil || firstPage+t.Pages() > w.pages || r.Age < 0 || !ascending(0, r.Played, r.Due, t.Due(r.Age)):
		return fmt.Errorf("it does not fit the tape, at record %d", r.Played)
	}
	return nil
}

// filled reports whether the boot has given memory its content.
func (w *Workload) filled() bool {
	return w.s.Memory.Filled == w.pages && (w.memory.Tape == nil || w.s.Replay.Played >= w.memory.Tape.Due(0))
}

// replaying reports whether the tape takes the place of the profile's touches.
func (w *Workload) replaying() bool { return w.memory.Tape != nil && w.s.Profile.Trace != "" }

// scheduleRecords drops nothing, however far behind the desktop is: each record builds on those before.
func (w *Workload) scheduleRecords(elapsed time.Duration) {
	r := &w.s.Replay
	r.Age += elapsed
	due := w.memory.Tape.Due(r.Age)
	w.s.Counters.Scheduled += uint64(due - r.Due)
	r.Due = due
}

func (w *Workload) play() error {
	if w.filled() {
		w.s.Counters.Done++
	}
	w.s.Replay.Played++
	return w.memory.Tape.Play(w.s.Replay.Played-1, func(n page.Number) []byte { return w.writable(firstPage + int(n)) })
}
