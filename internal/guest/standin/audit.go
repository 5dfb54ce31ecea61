package standin

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

const (
	// auditPoll is how often hashing that a pause has interrupted looks whether it may go on.
	auditPoll = 20 * time.Millisecond

	// departureTimeout ends a retired desktop whose disk has been taken away before it was hashed.
	departureTimeout = 5 * time.Minute

	// Hashing rests after each read, to keep out of the way of what is being measured. A site
	// cannot take a desktop back until it has hashed what left, so a sweep's rests are bounded in all.
	longestRest = 5 * time.Millisecond
	allRests    = 4 * time.Second
)

// An audit is a desktop's own full hash of its memory and disk at a pause point, for the observer.
// Its reads fill no holes and dirty no pages. A pause does not wait for its sweep, which may thus
// have one read of the disk in flight while the desktop is still.
type audit struct {
	memory, disk *snapshot
	digest       probe.Digest
	done         chan struct{}
}

// startAudit hashes the desktop as it is now, in the background, and reports an event of the given kind.
func (d *desktop) startAudit(ctx context.Context, kind probe.Kind) *audit {
	layout, slots := d.work.Overlay()
	counters, epoch := d.work.Counters(), d.epoch
	a := &audit{
		memory: newSnapshot(d.region.Pages(), func(first int, dst []byte) error {
			return d.region.Read(page.Number(first), dst)
		}),
		disk: newSnapshot(slots, func(first int, dst []byte) error {
			return d.disk.do(ctx, false, layout.Block(first), dst)
		}),
		digest: probe.Digest{Epoch: counters.Epoch, Steps: counters.Steps, Overlay: probe.Overlay{Layout: layout, Slots: slots}},
		done:   make(chan struct{}),
	}
	d.workers.Go(func() {
		defer close(a.done)
		var diskErr, memoryErr error
		var sweeping sync.WaitGroup
		sweeping.Go(func() { a.digest.Disk, diskErr = d.sweep(ctx, a.disk) })
		a.digest.Memory, memoryErr = d.sweep(ctx, a.memory)
		sweeping.Wait()
		a.digest.Overlay.Sum = a.disk.prints
		if err := errors.Join(diskErr, memoryErr); err != nil {
			a.digest.Err = err.Error()
		}
		d.report(probe.Event{Kind: kind, At: clock.Now(), Epoch: epoch, Digest: a.digest})
	})
	return a
}

func (d *desktop) sweep(ctx context.Context, s *snapshot) ([16]byte, error) {
	hashing := parallel.Chore{Crowd: 0.5, LongestRest: min(longestRest, allRests/time.Duration(s.pages/sweepPages+1))}
	began := time.Now()
	return s.sweep(func() error {
		hashing.Rest(began)
		defer func() { began = time.Now() }()
		return d.awaitRunOrRetirement(ctx)
	})
}

// awaitRunOrRetirement keeps hashing out of freezes.
func (d *desktop) awaitRunOrRetirement(ctx context.Context) error {
	for {
		if p := d.control.Permit(); p.MayRun() || p.Retired || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		time.Sleep(auditPoll)
	}
}

// depart hashes a retired desktop, and lets the audit of its arrival finish too.
func (d *desktop) depart(ctx context.Context) error {
	if d.observer == nil || d.work == nil {
		return nil
	}
	deadline := time.After(departureTimeout)
	for _, a := range []*audit{d.startAudit(ctx, probe.Departed), d.arrival} {
		if a == nil {
			continue
		}
		select {
		case <-a.done:
		case <-deadline:
			return errors.New("gave up hashing the disk of a retired desktop")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
