package precopy

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

// checkpointEvery weighs the moment for which a checkpoint stops the desktop against what the screen may have changed since.
const checkpointEvery = 500 * time.Millisecond

// emulator returns nil for a guest whose memory always holds all its state.
func emulator(m *machine.Machine) (e guest.Emulator) {
	if m != nil {
		e, _ = m.Guest.(guest.Emulator)
	}
	return e
}

// checkpoint lets the devices' state travel in rounds, and count in the forecast: once early in a move, and then while a pause is near.
func (t *transfer) checkpoint(ctx context.Context) error {
	e := emulator(t.guest)
	if e == nil || t.aimed().move == "" || !t.checkpointed.IsZero() && (!t.forecast.nearlyFits() || time.Since(t.checkpointed) < checkpointEvery) {
		return nil
	}
	began := time.Now()
	err := e.Checkpoint(ctx)
	t.checkpointed = time.Now()
	took := 2 * t.checkpointed.Sub(began) // a restore takes about as long
	t.forecast.devices = min(took, cmp.Or(t.forecast.devices, took))
	return err
}

// restore readies the held process to run, which must be certain before READY.
func (in *intake) restore(ctx context.Context) error {
	e := emulator(in.loader.guest())
	if e == nil {
		return nil
	}
	in.loader.spent = true
	err := e.Restore(ctx)
	if errors.Is(err, guest.ErrUnfit) {
		return refuse("at %s, %v", in.Self, err)
	}
	return err
}

// reload replaces a process that was restored for an attempt that failed. The sender sees only a slow answer, and so does not pause.
func (in *intake) reload(ctx context.Context) error {
	if in.loader == nil || !in.loader.spent {
		return nil
	}
	defer in.reassure()()
	in.loader.discard()
	in.loader = newLoader(in.Config, in.name, in.hello.Spec, in.standby)
	select {
	case <-in.loader.ready():
		return in.finishLoad()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
