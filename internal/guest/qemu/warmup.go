package qemu

import (
	"regexp"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/process"
)

// A QEMU that has just taken a guest over has translated none of its code. Until it has, the guest's processors
// are busy and the guest says nothing, so that time counts in the move's freeze. It ends when the guest writes
// to its console, or else when QEMU has all but stopped translating, which errs on the long side.
// Under KVM it has mapped none of the guest's memory, so page faults take the place of translations.

const (
	warmUpPoll = 10 * time.Millisecond

	// A guest is warm once QEMU has translated at most fewBlocks for two polls running. A cold one needs hundreds in each.
	fewBlocks, calmPolls = 20, 2

	// faultsPerBlock is a guess: a fault takes a few microseconds, and a translation some tens.
	faultsPerBlock = 10

	// mostWarmUpWork bounds the processor time that counts. A guest that is starting programs goes on translating, and is not silent.
	mostWarmUpWork = 160 * time.Millisecond

	// usualWarmUp is what it takes on a core of its own.
	usualWarmUp = 100 * time.Millisecond

	// favourFor bounds the time for which an arriving guest runs with the cores before others.
	favourFor = time.Second
)

// A warmUp follows an arriving guest from its first resume. It is used under the emulator's asking.
type warmUp struct {
	polled  clock.Time
	blocks  int
	worked  map[int]time.Duration // by each of QEMU's threads, at the last poll
	work    map[int]time.Duration // since the first
	calm    int                   // polls
	calmAt  clock.Time            // when those began
	control process.Control
	kvm     bool
}

var translated = regexp.MustCompile(`TB count +(\d+)`)

// poll tells the daemon once the guest is warm. With a QEMU that cannot tell, that is at once.
func (w *warmUp) poll(e *emulator) {
	blocks, known := 0, w.kvm
	if !w.kvm {
		blocks, known = e.translatedBlocks()
	}
	if !known {
		w.control.Warmed(clock.Now())
		return
	}
	threads := threadsOf(e.cmd.Process.Pid)
	delete(threads, e.cmd.Process.Pid) // the main one answers the polls
	if at := w.note(clock.Now(), blocks, threads); at != 0 {
		w.control.Warmed(at)
	}
}

func (e *emulator) translatedBlocks() (blocks int, known bool) {
	var jit struct {
		Text string `json:"human-readable-text"`
	}
	_ = e.monitor.Execute("x-query-jit", nil, &jit)
	count := translated.FindStringSubmatch(jit.Text)
	if count == nil {
		return 0, false
	}
	blocks, _ = strconv.Atoi(count[1])
	return blocks, true
}

// A thread is what the kernel says of one.
type thread struct {
	worked   time.Duration
	waited   time.Duration // for a core
	runnable bool
	faults   int
}

func threadsOf(pid int) map[int]thread {
	threads := map[int]thread{}
	all, _ := procfs.AllThreads(pid) // with none, the blocks alone decide
	for _, t := range all {
		stat, _ := t.Stat()
		if times, err := t.Schedstat(); err == nil {
			threads[t.PID] = thread{time.Duration(times.RunningNanoseconds), time.Duration(times.WaitingNanoseconds), stat.State == "R", int(stat.MinFlt)}
		}
	}
	return threads
}

// forecastWarmUp goes by the share of a core that QEMU's threads have had between two looks at them.
func forecastWarmUp(before, after map[int]thread) time.Duration {
	var worked, waited time.Duration
	for id, t := range after {
		worked, waited = worked+t.worked-before[id].worked, waited+t.waited-before[id].waited
	}
	if worked <= 0 {
		return usualWarmUp
	}
	return time.Duration(float64(usualWarmUp) * float64(worked+waited) / float64(worked))
}

// note returns when the guest became warm, or zero.
func (w *warmUp) note(now clock.Time, blocks int, threads map[int]thread) clock.Time {
	if w.worked == nil {
		w.worked, w.work = map[int]time.Duration{}, map[int]time.Duration{}
	}
	var starved bool // a thread that gets no core translates nothing either
	for id, t := range threads {
		if w.kvm {
			blocks += t.faults / faultsPerBlock
		}
		before, known := w.worked[id]
		if w.worked[id] = t.worked; !known {
			continue
		}
		if w.work[id] += t.worked - before; w.work[id] >= mostWarmUpWork {
			return now
		}
		starved = starved || t.runnable && t.worked-before < now.Sub(w.polled)/4
	}
	switch {
	case w.polled == 0 || blocks-w.blocks > fewBlocks:
		w.calm, w.calmAt = 0, now
	case !starved:
		w.calm++
	}
	if w.polled, w.blocks = now, blocks; w.calm < calmPolls {
		return 0
	}
	return w.calmAt
}
