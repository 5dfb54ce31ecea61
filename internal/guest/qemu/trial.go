package qemu

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// How long the outcome of a start stands for the next. A failure is soon tried again, since an operator may have mended it.
const (
	trustSuccess = time.Minute
	trustFailure = 3 * time.Second
)

// trials remembers whether QEMU has lately started, for each kind of hardware.
type trials struct {
	turn   sync.Mutex  // held through a trial, so that a crowd of checks starts one
	latest sync.Map    // of outcome
	failed atomic.Bool // the latest start did
}

const trialPrefix = "trial-"

func hardwareOf(c guest.Config) string {
	s, _ := ParseSettings(c.Args)
	return fmt.Sprint(s.CPUs, s.Processor, s.IsUEFI())
}

type outcome struct {
	err   error
	until time.Time
}

func (t *trials) note(c guest.Config, err error) {
	if err == nil {
		t.failed.Store(false)
		t.latest.Store(hardwareOf(c), outcome{nil, time.Now().Add(trustSuccess)})
	} else if errors.Is(err, guest.ErrNoEmulator) {
		t.failed.Store(true)
		t.latest.Clear() // earlier successes no longer stand
		t.latest.Store(hardwareOf(c), outcome{err, time.Now().Add(trustFailure)})
	}
}

// try says why QEMU does not start such a guest here, if it does not. Unless one was started lately,
// it starts the smallest, which never runs. If the daemon ends meanwhile, the next adopts that guest and kills it.
func (d *Driver) try(c guest.Config) error {
	d.trials.turn.Lock()
	defer d.trials.turn.Unlock()
	if o, ok := d.trials.latest.Load(hardwareOf(c)); ok && time.Now().Before(o.(outcome).until) {
		return o.(outcome).err
	}
	c.ID, c.MemoryBytes, c.DiskBytes, c.Arriving = trialPrefix+rand.Text()[:10], MinMemory, 4*mib, false
	g, err := d.start(context.Background(), c) // which supervisorTimeout bounds
	if err == nil {
		g.Kill()
		_ = g.Close() // what it leaves, the next daemon clears up
	} else if errors.Is(err, guest.ErrNoEmulator) {
		return err
	}
	return nil // any other trouble may pass, and the real start reports it
}
