// Package sleep does a node's work for desktops that sleep: it saves and loads their memory when its agent says so,
// and decides by package policy when those that it hosts go to sleep, are loaded ahead, and wake.
package sleep

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/host/save"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// Each of these can use all of the disk, so more at once would only make all of them end late. The second place keeps a large memory from holding up the others.
const mostWrites, mostCopies, mostLoads = 2, 2, 4

// Config says what Sleepers work with.
type Config struct {
	Store    *save.Store
	Machines *machine.Pool
	Presence *presence.Tracker
	Scale    policy.Scale
	Log      *slog.Logger

	// Flows returns the outward flows of a desktop that runs here.
	Flows func(desktop string) []outbound.Held

	// DiskIsOpen reports whether an outside client has its disk.
	DiskIsOpen func(desktop string) bool
}

// Sleepers are safe for concurrent use. They are a saves.Store.
type Sleepers struct {
	cfg  Config
	ctx  context.Context
	site *site.Handle

	writes, copies, loads *semaphore.Weighted

	mu      sync.Mutex
	hosted  map[string]*ledger.Desktop // that sleep by themselves or have a save
	loaded  map[string]*load
	asking  map[string]bool // the ledger, for each desktop
	storing map[string]int  // copies that are being made, by desktop ID
}

// New returns Sleepers whose work ends with ctx. Only List may be called before Join.
func New(ctx context.Context, cfg Config) *Sleepers {
	return &Sleepers{
		cfg: cfg, ctx: ctx, writes: semaphore.NewWeighted(mostWrites), copies: semaphore.NewWeighted(mostCopies), loads: semaphore.NewWeighted(mostLoads),
		hosted: map[string]*ledger.Desktop{}, loaded: map[string]*load{}, asking: map[string]bool{}, storing: map[string]int{},
	}
}

// Join gives them the agent that was opened with them.
func (s *Sleepers) Join(h *site.Handle) { s.site = h }

// Changed follows the ledger, and does not block. It returns what a packet from the desktop's user should call, or nil if that needs nothing.
func (s *Sleepers) Changed(d *ledger.Desktop) (knock func()) {
	hosted := d.HostedBy(s.site.Agent.Self())
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.hosted, d.Name); hosted && (d.SleepAfter > 0 || d.Save != nil || d.Dozing()) {
		s.hosted[d.Name] = d
	}
	switch {
	case !hosted:
	case d.Asleep() || d.Dozing():
		return func() { s.ask(d.Name, ledger.Rouse{Name: d.Name, Why: "for a connection"}) }
	case d.Waking():
		return func() {}
	}
	return nil
}

// ask proposes a command, unless an earlier one for the desktop is under way. It does not wait, and the caller asks again while it sees the need.
func (s *Sleepers) ask(name string, c ledger.Command) {
	s.mu.Lock()
	busy := s.asking[name]
	s.asking[name] = true
	if s.mu.Unlock(); busy {
		return
	}
	go s.site.Do(func() { // which returns at once if the loop has stopped
		done := func(err error) {
			if err != nil {
				s.cfg.Log.Debug("the ledger did not take a host's word on sleep", "desktop", name, "error", err)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.asking, name)
		}
		if s.site.Agent.State().Desktop(name).Attempt != nil { // which spares the log
			done(nil)
		} else {
			s.site.Agent.Propose(c, done)
		}
	})
}

// until returns a context that ends once the desktop's record no longer needs what it is for.
func (s *Sleepers) until(name string, needless func(*ledger.Desktop) bool) (_ context.Context, end func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		_, _ = s.site.Until(ctx, name, needless) // or the work has ended
		cancel()
	})
	return ctx, func() { cancel(); watching.Wait() }
}

func inTurn(ctx context.Context, turns *semaphore.Weighted, work func() error) error {
	if err := turns.Acquire(ctx, 1); err != nil {
		return err
	}
	defer turns.Release(1)
	return work()
}
