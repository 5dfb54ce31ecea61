package sleep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/host/save"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// stillWithin is how long a guest may take to finish its disk requests.
const stillWithin = 30 * time.Second

// List implements saves.Store.
func (s *Sleepers) List() (keys []saves.Key) {
	for _, k := range s.cfg.Store.List() {
		keys = append(keys, saves.Key(k))
	}
	return keys
}

// Write implements saves.Store.
func (s *Sleepers) Write(d *ledger.Desktop, g guest.Control, done func(page.Hash, error)) {
	var key save.Key
	m := g.(*machine.Machine)
	s.store(d.Spec.ID, func() error {
		ctx, end := s.until(d.Name, func(now *ledger.Desktop) bool { return now.Doze.Index != d.Doze.Index })
		defer end()
		release, ok := m.Hold()
		if !ok {
			return errors.New("its process has ended")
		}
		defer release()
		if s.cfg.DiskIsOpen(d.Name) { // and no client can open it during a doze
			return errors.New("its disk is served to a client")
		}
		brief, cancel := context.WithTimeout(ctx, stillWithin)
		defer cancel()
		if err := m.Still(brief); err != nil {
			return fmt.Errorf("pause it: %w", err)
		}
		return inTurn(ctx, s.writes, func() (err error) {
			key, err = s.cfg.Store.WriteMachine(ctx, m)
			return err
		})
	}, func(err error) { done(key.Root, err) })
}

// Secure implements saves.Store. It gives up once a source has gone down, since one that hangs is waited for.
func (s *Sleepers) Secure(k saves.Key, from []cluster.Node, done func(error)) {
	s.store(k.ID, func() error {
		ctx, end := s.until(k.Name, func(now *ledger.Desktop) bool { return saves.KeyOf(now) != k })
		defer end()
		return inTurn(ctx, s.copies, func() error {
			ctx, cancel := s.whileAsUp(ctx, from)
			defer cancel()
			return gone(s.cfg.Store.Secure(ctx, save.Key(k), s.site.Agent.Self().Node, s.upFirst(from)))
		})
	}, done)
}

// Remove implements saves.Store.
func (s *Sleepers) Remove(k saves.Key, done func(error)) {
	var err error
	s.site.Go(func() { err = s.cfg.Store.Remove(save.Key(k)) }, func() { done(err) })
}

// Bed stores the save of a sleeper that is moving to the standby which this node keeps in the term, and returns once two of the site's nodes have it.
func (s *Sleepers) Bed(ctx context.Context, k saves.Key, term store.Term, from save.Pages) error {
	if d := s.site.Record(k.Name); saves.KeyOf(d) != k || !slices.Contains(d.Bed.Holders, s.site.Agent.Self()) {
		err := s.site.Wait(context.WithoutCancel(ctx), func(done func(error)) { //nolint:forbidigo // it ends with the loop, and the pages are the caller's
			s.site.Agent.Saves().Add(k.Name, func(written func(saves.Key, ledger.Command, error)) {
				s.store(k.ID, func() error {
					return inTurn(ctx, s.writes, func() error { return s.cfg.Store.Write(ctx, save.Key(k), from) })
				}, func(err error) {
					written(k, ledger.SaveCame{Name: k.Name, Term: term, Root: k.Root}, err)
					done(err)
				})
			}, func(error) {}) // a refusal shows in the record
		})
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, bedWithin, errors.New("no second node has taken a copy of the saved memory"))
	defer cancel()
	_, err := s.site.Until(ctx, k.Name, func(d *ledger.Desktop) (bedded bool) {
		s.site.Do(func() { bedded = s.site.Agent.State().Bedded(d, k.Root) })
		return bedded
	})
	return err
}

// bedWithin is how long a move waits for the second copy before it begins another session.
const bedWithin = 2 * time.Minute

// Read opens a resident's save for a move, as save.Store.Read does.
func (s *Sleepers) Read(ctx context.Context, name string) (_ save.Pages, end func(), _ error) {
	k, from := s.sources(s.site.Record(name))
	return s.cfg.Store.Read(ctx, k, s.upFirst(from))
}

// Erase durably removes the saves of a deleted desktop. It fails while one is being made.
func (s *Sleepers) Erase(name, id string) error {
	s.mu.Lock()
	storing := s.storing[id] > 0
	if s.mu.Unlock(); storing {
		return errors.New("its memory is being saved")
	}
	var errs []error
	for _, k := range s.cfg.Store.List() {
		if k.Name == name && k.ID == id {
			errs = append(errs, s.cfg.Store.Remove(k))
		}
	}
	return errors.Join(errs...)
}

// store is called on the loop. It does work that may leave a copy off the loop, and calls done on it.
func (s *Sleepers) store(id string, work func() error, done func(error)) {
	count := func(by int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.storing[id] += by; s.storing[id] == 0 {
			delete(s.storing, id)
		}
	}
	var err error
	count(1)
	s.site.Go(func() { err = work(); count(-1) }, func() { done(err) })
}

func (s *Sleepers) sources(d *ledger.Desktop) (k save.Key, from []cluster.Node) {
	s.site.Do(func() { from = s.site.Agent.State().SaveSources(d) })
	return save.Key(saves.KeyOf(d)), from
}

func (s *Sleepers) up(nodes []cluster.Node) (up []cluster.Node) {
	s.site.Do(func() {
		up = slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return s.site.Agent.State().Nodes[n].Health != ledger.Up })
	})
	return up
}

// upFirst leaves none out, since a save is gone only if all have said so.
func (s *Sleepers) upFirst(nodes []cluster.Node) []cluster.Node {
	up := s.up(nodes)
	return append(up, slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return slices.Contains(up, n) })...)
}

// whileAsUp returns a context that ends once one of the other nodes has gone down.
func (s *Sleepers) whileAsUp(ctx context.Context, nodes []cluster.Node) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for up := slices.DeleteFunc(s.up(nodes), func(n cluster.Node) bool { return n == s.site.Agent.Self().Node }); clock.Sleep(ctx, time.Second) == nil; {
			if len(s.up(up)) < len(up) {
				cancel(errors.New("a node that has the saved memory has gone down"))
			}
		}
	})
	return ctx, func() { cancel(nil); watching.Wait() }
}

// gone gives the store's word that a save is lost the agent's name for that.
func gone(err error) error {
	if errors.Is(err, save.ErrGone) {
		return saves.ErrGone
	}
	return err
}
