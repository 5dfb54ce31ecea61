package probe

import (
	"context"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// A desktop is what the observer wants of all the processes with one desktop's name.
type desktop struct {
	orders  Orders
	changed chan struct{} // closed and replaced when orders change
	jobs    uint64        // how many have been given out, spreads included
	spreads []startedSpread
}

// Expect says what a desktop is to boot with. Call it once, before the desktop is created,
// with the memory and disk that the profile names. A desktop that is not expected follows
// its Args, and is not heard.
func (o *Observer) Expect(name string, setup Setup) error {
	if err := setup.Profile.Check(); err != nil {
		return fmt.Errorf("desktop %s: %w", name, err)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.desktops[name] != nil {
		return fmt.Errorf("desktop %s is expected already", name)
	}
	o.desktops[name] = &desktop{orders: Orders{Setup: setup}, changed: make(chan struct{})}
	return nil
}

// SetProfile changes a desktop's behaviour, and ignores the settings of p that shape a boot.
// It does not wait. The change holds across moves and reboots.
func (o *Observer) SetProfile(name string, p workload.Profile) error {
	if err := p.Check(); err != nil {
		return fmt.Errorf("desktop %s: %w", name, err)
	}
	_, err := o.command(name, func(d *desktop) { d.orders.Profile = d.orders.Profile.Behaving(p) })
	return err
}

// SetFine turns a desktop's fine heartbeat, of 2 ms or less, on or off. Otherwise its heart beats
// at least every 200 ms. It does not wait. The setting holds across moves and reboots.
func (o *Observer) SetFine(name string, on bool) error {
	_, err := o.command(name, func(d *desktop) { d.orders.Fine = on })
	return err
}

// Churn has a desktop rewrite these percentages of its memory and of its overlay, and waits
// until it has. A desktop that moves carries on, and one that reboots starts again.
// A desktop has one churn or read-back at a time: a later one supersedes it.
func (o *Observer) Churn(ctx context.Context, name string, memoryPercent, overlayPercent float64) error {
	if !percentages(memoryPercent, overlayPercent) {
		return fmt.Errorf("churn of %g%% and %g%%: both must be from 0 to 100", memoryPercent, overlayPercent)
	}
	return o.await(ctx, name, workload.Job{MemoryPercent: memoryPercent, OverlayPercent: overlayPercent})
}

// Patch has a desktop write a patch, and waits as Churn does.
func (o *Observer) Patch(ctx context.Context, name string, p workload.Patch) error {
	return o.await(ctx, name, workload.Job{Patch: p})
}

// ReadBack stops a desktop's disk writes, until the next SetProfile, and has it read every block
// that it has ever written, in any boot. It waits as Churn does, and returns after those reads
// have all been handled as Sent and Answered events.
func (o *Observer) ReadBack(ctx context.Context, name string) error {
	return o.await(ctx, name, workload.Job{ReadBack: true})
}

func (o *Observer) await(ctx context.Context, name string, job workload.Job) error {
	d, err := o.command(name, func(d *desktop) {
		d.jobs++
		job.ID = d.jobs
		d.orders.Job = job
		if job.ReadBack {
			d.orders.Profile.DiskWriteKiBS, d.spreads = 0, nil
		}
	})
	if err != nil {
		return err
	}
	for {
		orders, changed := o.current(d)
		if orders.Job.ID == 0 {
			return nil
		}
		if orders.Job.ID != job.ID {
			return fmt.Errorf("desktop %s was given another job first", name)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("wait for desktop %s: %w", name, context.Cause(ctx))
		}
	}
}

func (o *Observer) endJob(d *desktop, id uint64) {
	o.change(d, func(d *desktop) {
		if d.orders.Job.ID == id {
			d.orders.Job = workload.Job{}
		}
	})
}

func (o *Observer) command(name string, edit func(*desktop)) (*desktop, error) {
	d, err := o.find(name)
	if err == nil {
		o.change(d, edit)
	}
	return d, err
}

func (o *Observer) find(name string) (*desktop, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if d := o.desktops[name]; d != nil {
		return d, nil
	}
	return nil, fmt.Errorf("%s: %w", name, ErrStranger)
}

func (o *Observer) change(d *desktop, edit func(*desktop)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	edit(d)
	close(d.changed)
	d.changed = make(chan struct{})
}

// current returns the desktop's orders, and a channel that is closed when they change.
func (o *Observer) current(d *desktop) (Orders, <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	orders := d.orders
	orders.Spreads = d.spreadsInForce()
	return orders, d.changed
}
