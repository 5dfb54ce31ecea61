package receive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// A coldEmulator knows its forecast once it is restored, and gets going at the time given, or never.
type coldEmulator struct {
	guest.Emulator
	forecast time.Duration
	warmed   clock.Time
}

const coldForecast = 300 * time.Millisecond

func (e *coldEmulator) Restore(context.Context) error { e.forecast = coldForecast; return nil }
func (e *coldEmulator) WarmUp() time.Duration         { return e.forecast }

func (e *coldEmulator) AwaitWarmUp(ctx context.Context) (clock.Time, error) {
	if e.warmed == 0 {
		<-ctx.Done()
	}
	return e.warmed, ctx.Err()
}

func TestAnImageHasItsEmulatorsWarmUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var image site.Image
		e := &coldEmulator{warmed: 42}
		require.NoError(t, restoreEmulator(t.Context(), e, &image))
		require.Equal(t, coldForecast, image.WarmUp)
		require.Equal(t, e.warmed, image.Warmed())

		e.warmed = 0
		began, resumed := time.Now(), clock.Now()
		require.GreaterOrEqual(t, image.Warmed(), resumed, "one that never gets going is silent until the wait ends")
		require.Equal(t, guest.WarmsUpWithin, time.Since(began))
	})
}
