package send

import (
	"cmp"
	"context"
	"time"
)

// checkpointEvery weighs the moment for which a checkpoint stops the desktop against what the screen may have changed since.
const checkpointEvery = 500 * time.Millisecond

// checkpoint lets the devices' state travel in rounds, and count in the forecast: once early in a move, and then while a pause is near.
func (t *transfer) checkpoint(ctx context.Context) error {
	e := t.guest.Emulator()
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
