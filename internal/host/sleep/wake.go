package sleep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

// readyWithin keeps a process that hangs from holding a waking for ever.
const readyWithin = 30 * time.Second

// A load puts a save into a held process, ahead of its waking. The memory for that has been kept free.
type load struct {
	key    saves.Key
	cancel context.CancelFunc
	done   chan struct{}

	// These are set by then.
	machine *machine.Machine // nil if it has failed
	ended   time.Time
}

// Wake returns a paused process that has the memory of a desktop's save, and knows the time. Its error is saves.ErrGone if no node ever will.
func (s *Sleepers) Wake(d *ledger.Desktop) (m *machine.Machine, err error) {
	ctx, end := s.until(d.Name, func(now *ledger.Desktop) bool { return now.Epoch != d.Epoch })
	defer end()
	began := time.Now()
	m = s.takeLoaded(ctx, d)
	ahead := m != nil
	if !ahead {
		err = inTurn(ctx, s.loads, func() (err error) {
			m, err = s.load(ctx, d)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("load the saved memory: %w", gone(err))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	if err := m.Wake(ctx); err != nil {
		m.Kill()
		return nil, fmt.Errorf("continue from the saved memory: %w", err)
	}
	s.cfg.Log.Info("loaded a sleeper", "desktop", d.Name, "ahead", ahead, "took", time.Since(began))
	return m, nil
}

func (s *Sleepers) load(ctx context.Context, d *ledger.Desktop) (*machine.Machine, error) {
	m, err := s.cfg.Machines.Receive(ctx, d.Name, d.Spec, guest.Accelerator(d.Save.Accelerator))
	if err != nil {
		return nil, err
	}
	release, ok := m.Hold()
	if !ok {
		return nil, errors.New("its process has ended")
	}
	defer release()
	k, from := s.sources(d)
	ctx, cancel := s.whileAsUp(ctx, from)
	defer cancel()
	if err := s.cfg.Store.Load(ctx, k, s.upFirst(from), m); err != nil {
		m.Kill()
		return nil, err
	}
	return m, nil
}

// takeLoaded waits for the desktop's load, if it has one. It returns nil unless that is of use.
func (s *Sleepers) takeLoaded(ctx context.Context, d *ledger.Desktop) *machine.Machine {
	s.mu.Lock()
	l := s.loaded[d.Name]
	delete(s.loaded, d.Name)
	if s.mu.Unlock(); l == nil {
		return nil
	}
	if l.key != saves.KeyOf(d) {
		l.cancel()
	}
	defer context.AfterFunc(ctx, l.cancel)()
	if <-l.done; l.key == saves.KeyOf(d) && l.machine != nil && !l.machine.Exited() {
		l.cancel()
		return l.machine
	}
	l.discard()
	return nil
}

func (l *load) discard() {
	l.cancel()
	if <-l.done; l.machine != nil {
		l.machine.Kill()
	}
}

// retryLoadAfter is how long a load ahead that has failed is not tried again.
const retryLoadAfter = 5 * time.Minute

// keepLoaded ends the loads that are not wanted, and begins one of the others unless one is under way.
func (s *Sleepers) keepLoaded(wanted []*ledger.Desktop) {
	var unwanted []*load
	defer func() {
		for _, l := range unwanted {
			l.discard()
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	loading := false
	for name, l := range s.loaded {
		d := s.hosted[name]
		needed := d != nil && saves.KeyOf(d) == l.key && (d.Waking() || slices.ContainsFunc(wanted, func(w *ledger.Desktop) bool { return w.Name == name }))
		if ended := chans.Closed(l.done); !needed || ended && (l.machine == nil || l.machine.Exited()) && time.Since(l.ended) > retryLoadAfter {
			unwanted = append(unwanted, l)
			delete(s.loaded, name)
		} else if !ended {
			loading = true
		}
	}
	i := slices.IndexFunc(wanted, func(d *ledger.Desktop) bool { return s.loaded[d.Name] == nil && s.hosted[d.Name] == d })
	if i < 0 || loading {
		return
	}
	d := wanted[i]
	ctx, cancel := context.WithCancel(s.ctx)
	l := &load{key: saves.KeyOf(d), cancel: cancel, done: make(chan struct{})}
	s.loaded[d.Name] = l
	go func() { // whoever takes the load out of the map waits for it
		defer close(l.done)
		var err error
		if l.machine, err = s.load(ctx, d); err != nil && ctx.Err() == nil {
			s.cfg.Log.Warn("cannot load a sleeper ahead of its user, so its waking will take longer", "desktop", d.Name, "error", err)
		} else if err == nil {
			s.cfg.Log.Info("loaded a sleeper ahead of its user", "desktop", d.Name)
		}
		l.ended = time.Now()
	}()
}
