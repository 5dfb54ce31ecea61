package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

const (
	// DefaultShutdownTimeout is how long StopDesktop waits for a virtual machine, unless its request says.
	DefaultShutdownTimeout = time.Minute

	// pressEvery is how often the power button is pressed again, since a guest that is still booting misses it.
	pressEvery = 5 * time.Second

	forceAdvice = "--force cuts its power, which loses what it has not written to its disk"
)

// shutdownTimeout returns how long a request gives its guest.
func shutdownTimeout(q *apiv1.StopDesktopRequest) (time.Duration, error) {
	if q.GetTimeout() == nil {
		return DefaultShutdownTimeout, nil
	}
	if timeout := q.GetTimeout(); timeout.IsValid() && timeout.AsDuration() > 0 {
		return timeout.AsDuration(), nil
	}
	return 0, fault.Invalid("the timeout must be above zero")
}

// shutDown asks a virtual machine to shut down, and returns nil once stopping it would lose nothing.
func (s *server) shutDown(ctx context.Context, q *apiv1.StopDesktopRequest, began time.Time) error {
	timeout, err := shutdownTimeout(q)
	if err != nil || q.GetForce() {
		return err
	}
	var asked cluster.Epoch
	var pressed time.Time
	_, err = s.views.Follow(ctx, q.GetName(), func(v describe.View) (bool, error) {
		if err := s.local.ErrIfOvertaken(ctx, q, ledger.SetPower{Name: v.Name}); err != nil {
			return false, err
		}
		m, _ := v.Hosting.Machine.(*machine.Machine)
		switch {
		case v.Spec.Guest != qemu.Command || v.Save == nil && (v.Stopped || !v.Started || v.Recovering()):
			return true, nil
		case (v.Asleep() || v.Dozing()) && v.Attempt == nil:
			asked = 0
			return false, s.Site.Apply(ctx, ledger.Rouse{Name: v.Name, Why: "to shut down"})
		case m != nil && m.PoweredOff() || asked != 0 && asked != v.Epoch:
			return true, nil
		case time.Since(began) > timeout && asked == 0:
			return false, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s could not be asked to shut down within %v, since it is paused or its host is down: %s", v.Name, timeout, forceAdvice)
		case time.Since(began) > timeout:
			return false, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s was asked to shut down, and still runs after %v: wait longer with --timeout, or %s", v.Name, timeout, forceAdvice)
		case !v.Hosting.Running || time.Since(pressed) < pressEvery:
			return false, nil
		}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if err := m.Emulator().PressPowerButton(brief); errors.Is(err, guest.ErrOldProcess) {
			return false, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s cannot be asked to shut down, since %v: move it to any other node first, or %s", v.Name, err, forceAdvice)
		}
		asked, pressed = v.Epoch, time.Now() // after any other error the press is still pending, or the guest has gone
		return false, nil
	})
	return err
}

// powerOn gives the order that starts a desktop. A user's wakes it, or undoes the guest's own shutdown.
func (s *server) powerOn(ctx context.Context, q *apiv1.StartDesktopRequest) error {
	if !auth.CallerOf(ctx).IsUser() {
		return s.local.Change(ctx, q, ledger.SetPower{Name: q.GetName(), On: true})
	}
	v, err := s.views.View(q.GetName())
	if err != nil {
		return err
	}
	if v.Asleep() || v.Dozing() {
		return s.local.Change(ctx, q, ledger.Rouse{Name: v.Name, Why: "by its user"})
	}
	if !v.PoweredOff {
		if err := v.ErrIfStoppedByOperator(); err != nil {
			return err
		}
		return s.local.Mark(ctx, q, ledger.MarkAwake{})
	}
	return s.local.Change(ctx, q, ledger.Wake{Name: v.Name})
}
