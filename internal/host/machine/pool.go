package machine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// A Pool is all the guests of a node.
type Pool struct {
	Leftovers Leftovers

	// Seals is asked by Machine.Resume whether to seal the memory. A daemon of protocol version 5 could not map it afterwards.
	Seals func() bool

	stragglers guest.Stragglers // that Adopt has left
	reach      reach

	drivers map[string]guest.Driver
	log     *slog.Logger
	exited  func(desktop string)
	carry   func(guest.Guest)

	closing  chan struct{}
	watchers sync.WaitGroup

	mu       sync.Mutex
	machines map[string]*Machine // by guest ID
}

// NewPool returns an empty pool. It calls exited, from any goroutine, when a desktop's process has ended or has powered off.
// It calls carry with each guest in a goroutine of its own, which must end once the guest is closed.
func NewPool(drivers map[string]guest.Driver, log *slog.Logger, exited func(desktop string), carry func(guest.Guest)) *Pool {
	return &Pool{drivers: drivers, log: log, exited: exited, carry: carry, closing: make(chan struct{}), machines: map[string]*Machine{}}
}

// Adopt takes in the guests that an earlier daemon left.
func (p *Pool) Adopt(ctx context.Context) ([]guest.Control, error) {
	var adopted []guest.Control
	for kind, driver := range p.drivers {
		guests, err := driver.Adopt(ctx)
		if late, ok := errors.AsType[guest.Stragglers](err); ok {
			p.stragglers = append(p.stragglers, late...)
		} else if err != nil {
			return nil, fmt.Errorf("adopt %s guests: %w", kind, err)
		}
		for _, g := range guests {
			adopted = append(adopted, p.add(g))
		}
	}
	return adopted, nil
}

// Check says why this node cannot run a desktop, if it cannot.
func (p *Pool) Check(name string, spec ledger.Spec) error {
	driver, err := p.driver(spec)
	if err != nil {
		return err
	}
	return driver.Check(configOf(name, spec))
}

// Match says why this node cannot continue a desktop that booted with an accelerator, if it cannot.
func (p *Pool) Match(spec ledger.Spec, booted guest.Accelerator) error {
	if driver, ok := p.drivers[spec.Guest].(guest.Accelerated); ok {
		return driver.Match(booted)
	}
	return nil
}

// Fastest returns the best accelerator that this node has for a desktop.
func (p *Pool) Fastest(spec ledger.Spec) guest.Accelerator {
	if driver, ok := p.drivers[spec.Guest].(guest.Accelerated); ok {
		return driver.Fastest()
	}
	return ""
}

// Unable says why, for each kind of guest that this node cannot run.
func (p *Pool) Unable() map[string]string { return guest.Unable(p.drivers) }

func (p *Pool) driver(spec ledger.Spec) (guest.Driver, error) {
	if driver, ok := p.drivers[spec.Guest]; ok {
		return driver, nil
	}
	return nil, fmt.Errorf("this node cannot run guests of kind %q", spec.Guest)
}

// Create starts a paused, empty guest for a desktop to boot in. It lasts until it is killed or retired.
func (p *Pool) Create(ctx context.Context, name string, spec ledger.Spec) (*Machine, error) {
	return p.create(ctx, spec, configOf(name, spec))
}

// Receive is Create for a desktop whose memory is coming from another node.
func (p *Pool) Receive(ctx context.Context, name string, spec ledger.Spec, booted guest.Accelerator) (*Machine, error) {
	c := configOf(name, spec)
	c.Arriving, c.Accelerator = true, booted
	return p.create(ctx, spec, c)
}

func (p *Pool) create(ctx context.Context, spec ledger.Spec, c guest.Config) (*Machine, error) {
	driver, err := p.driver(spec)
	if err != nil {
		return nil, err
	}
	c.ID = strings.ToLower(rand.Text()[:16])
	g, err := driver.Create(ctx, c)
	if err != nil {
		return nil, fmt.Errorf("start a process for desktop %s: %w", c.Desktop, err)
	}
	return p.add(g), nil
}

func (p *Pool) usesDisk(name string, spec ledger.Spec) bool {
	driver, known := p.drivers[spec.Guest]
	return !known || driver.UsesDisk(configOf(name, spec))
}

func configOf(name string, spec ledger.Spec) guest.Config {
	return guest.Config{Desktop: name, DesktopID: spec.ID, MemoryBytes: spec.MemoryBytes, DiskBytes: spec.DiskBytes, Grown: spec.Grown, Args: spec.Args}
}

func (p *Pool) add(g guest.Guest) *Machine {
	m, c := &Machine{Guest: g, pool: p}, g.Config()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machines[c.ID] = m
	p.watchers.Go(func() { p.carry(g) })
	if e, ok := g.(guest.Emulator); ok {
		p.watchers.Go(func() {
			if e.AwaitPowerOff(context.Background()) == nil {
				p.exited(c.Desktop)
			}
		})
	}
	p.watchers.Go(func() {
		select {
		case <-g.Done():
			p.exited(c.Desktop)
		case <-p.closing:
		}
		p.mu.Lock()
		delete(p.machines, c.ID)
		p.mu.Unlock()
		m.holders.Lock() // for good
		if err := g.Close(); err != nil {
			p.log.Warn("cannot clear up after a desktop's process", "desktop", c.Desktop, "error", err)
		}
	})
	return m
}

// Find returns the guest with an ID, or nil.
func (p *Pool) Find(id string) *Machine {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.machines[id]
}

// Close lets go of the guests, which live on for the next daemon.
func (p *Pool) Close() {
	close(p.closing)
	p.watchers.Wait()
	p.Leftovers.KeepOnly(func(string) bool { return false })
}
