package sleep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// Desktops are looked at every minute of the day, within these bounds.
const shortestLook, longestLook = 100 * time.Millisecond, time.Second

// A guest is busy while it uses more than busyShare of a core, over a quarter of its sleep_after within these bounds. Its figure may be a second old.
const (
	busyShare                     = 0.2
	shortestWindow, longestWindow = 2 * time.Second, time.Minute
)

// mostDozes keeps desktops running, rather than paused, while they wait for their turn to be saved.
const mostDozes = mostWrites

// A watch is what a host has seen of one epoch of a desktop that is awake.
type watch struct {
	epoch cluster.Epoch
	since time.Time // when it was last busy

	sampled time.Time
	worked  time.Duration // by then
	calm    bool          // in the window that ended then
}

// Run has desktops sleep, wake for their patch windows and be loaded ahead, until ctx ends.
func (s *Sleepers) Run(ctx context.Context) error {
	defer func() {
		s.mu.Lock()
		clear(s.hosted)
		s.mu.Unlock()
		s.keepLoaded(nil)
	}()
	watches := map[string]*watch{}
	for clock.Sleep(ctx, clock.UntilBeat(min(max(s.cfg.Scale.Clock(policy.Minute), shortestLook), longestLook))) == nil {
		s.mu.Lock()
		hosted := maps.Clone(s.hosted)
		s.mu.Unlock()
		maps.DeleteFunc(watches, func(name string, w *watch) bool { return hosted[name] == nil || hosted[name].Epoch != w.epoch })
		s.review(time.Now(), slices.Collect(maps.Values(hosted)), watches)
	}
	return nil
}

func (s *Sleepers) review(now time.Time, hosted []*ledger.Desktop, watches map[string]*watch) {
	var expected, idle []*ledger.Desktop
	dozes := 0
	for _, d := range hosted {
		switch routine := (*policy.Routine)(d.Travels()); {
		case d.Dozing():
			dozes++
		case d.Asleep():
			if at := routine.WakesAt(now, d.BootedAt); !at.IsZero() && !now.Before(at) && d.Save.At.Before(at) {
				s.ask(d.Name, ledger.Rouse{Name: d.Name, Why: "for its patch window"})
			}
			if from, until := routine.LoadedAhead(now, s.cfg.Scale); !now.Before(from) && now.Before(until) {
				expected = append(expected, d)
			}
		case d.Started && !d.Stopped:
			if watches[d.Name] == nil {
				watches[d.Name] = &watch{epoch: d.Epoch, since: now}
			}
			if at := routine.SleepsAt(s.cfg.Scale, s.vigil(now, d, watches[d.Name])); !at.IsZero() && !now.Before(at) {
				idle = append(idle, d)
			}
		}
	}
	for _, d := range idle {
		var can bool
		s.site.At(loop.Low).Read(func(state *ledger.State) { can = state.ErrIfSleepless(d) == nil })
		if can && dozes < mostDozes {
			dozes++
			s.ask(d.Name, ledger.Sleep{Name: d.Name, Idle: d.Epoch})
		}
	}
	s.keepLoaded(expected)
}

func (s *Sleepers) vigil(now time.Time, d *ledger.Desktop, w *watch) policy.Vigil {
	present := s.cfg.Presence.Of(now, d)
	v := policy.Vigil{After: policy.DayTime(d.SleepAfter), Until: d.AwakeUntil, Booted: d.BootedAt}
	flows := s.cfg.Flows(d.Name) // of which UDP's only put sleep off, since a poll of a time server leaves one for a minute
	v.Busy = present.Connected || slices.ContainsFunc(flows, isTCP) || s.cfg.DiskIsOpen(d.Name)
	if window := min(max(s.cfg.Scale.Clock(v.After)/4, shortestWindow), longestWindow); now.Sub(w.sampled) >= window {
		w.sample(now, func() (time.Duration, error) { return s.worked(d.Name) })
	}
	if v.Busy {
		w.since = now
	}
	if v.Since, v.Busy = w.since, v.Busy || len(flows) > 0 || present.Unsure || !w.calm; d.Doze.Failed.After(v.Since) {
		v.Since = d.Doze.Failed
	}
	return v
}

func isTCP(f outbound.Held) bool { return f.Protocol == syscall.IPPROTO_TCP }

// sample ends a window. A guest that cannot say how much it has worked, as one whose process is of the last release, counts as busy.
func (w *watch) sample(now time.Time, read func() (time.Duration, error)) {
	worked, err := read()
	first := w.sampled.IsZero()
	if w.calm = !first && err == nil && float64(worked-w.worked) <= busyShare*float64(now.Sub(w.sampled)); !w.calm && !first {
		w.since = now
	}
	w.sampled, w.worked = now, worked
}

// worked returns the processor time that a desktop's process has had.
func (s *Sleepers) worked(name string) (time.Duration, error) {
	var m *machine.Machine
	if s.site.At(loop.Low).Do(func() { m, _ = s.site.Agent.Hosting(name).Machine.(*machine.Machine) }); m == nil {
		return 0, errors.New("it has no process")
	}
	return m.Worked()
}
