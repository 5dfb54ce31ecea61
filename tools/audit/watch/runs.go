package watch

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// windowSize is how much of a desktop's memory is looked at. Its workload must write there between most looks.
const windowSize = 2 << 20

// A trail follows the work of one process.
type trail struct {
	used   time.Duration // of the processor, at the last look
	memory uint32        // a checksum, from when that last changed
	begun  bool          // the process has touched its memory
	run    history.Run   // what has yet to be logged; it ends at the last look
}

// look extends or ends the run of each process. Only small stand-ins write often enough to so small a window.
func (d *desktop) look(window []byte) {
	if d.Role != history.Quiet && d.Role != history.Busy {
		return
	}
	d.mu.Lock()
	present := slices.Clone(d.processes)
	d.mu.Unlock()
	now := history.Now()
	last := cmp.Or(d.looked, now) // a new process may have worked since then, like any other
	d.looked = now
	for _, p := range present {
		if d.trails[p] == nil {
			d.trails[p] = &trail{run: history.Run{Span: history.Span{From: last, To: last}, Desktop: d.Name, Node: p.node}}
		}
	}
	for p, t := range d.trails {
		switch {
		case !slices.Contains(present, p):
			t.flush(d.log, now)
			delete(d.trails, p)
		case t.worked(p, window):
			t.extend(now)
		default:
			t.flush(d.log, now)
		}
	}
}

// worked reports whether, since the last look, the process has used the processor and its memory has changed. Either alone
// proves nothing: a user's packets wake a paused process, and a daemon fills the memory of one that has yet to run.
// A standby is both woken and filled, so a process that has never touched its memory has not worked.
func (t *trail) worked(p *process, window []byte) bool {
	used := processorTime(p.pid)
	if used == t.used {
		return false
	}
	t.used = used
	if _, err := p.memory.ReadAt(window, 0); err != nil {
		return false
	}
	before := t.memory
	t.memory = crc32.ChecksumIEEE(window)
	t.begun = t.begun || p.hasTouchedMemory()
	return t.begun && t.memory != before
}

func (t *trail) extend(now history.Instant) {
	if t.run.Length() == 0 {
		t.run.Sure.From = history.Now()
	}
	t.run.Sure.To, t.run.To = t.run.To, now
}

func (t *trail) flush(log *history.Log, now history.Instant) {
	if t.run.Length() > 0 {
		log.Add(t.run)
	}
	t.run.Span = history.Span{From: now, To: now}
}
