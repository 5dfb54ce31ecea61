package machine

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

type emulator struct {
	guest.Emulator
	fragile bool
}

func (e emulator) Fragile() bool { return e.fragile }

// A deepDevice has so many writes in flight when it calls bottom.
type deepDevice struct {
	nbd.Device
	served *nbd.Device
	bottom func()
}

func (d deepDevice) WriteAt(ctx context.Context, _ []byte, depth int64) error {
	if depth == 1 {
		d.bottom()
		return nil
	}
	return (*d.served).WriteAt(ctx, nil, depth-1)
}

func TestAFragileEmulatorIsStoppedOnlyWhileItHasFewDiskRequests(t *testing.T) {
	for _, c := range []struct {
		fragile  bool
		inFlight int64
		want     error
	}{{true, manyRequests - 1, nil}, {true, manyRequests, guest.ErrDiskBusy}, {false, 2 * manyRequests, nil}} {
		m := &Machine{Guest: emulator{fragile: c.fragile}}
		var served nbd.Device
		served = m.watched(deepDevice{served: &served, bottom: func() { require.ErrorIs(t, m.Stoppable(), c.want) }})
		require.NoError(t, served.WriteAt(t.Context(), nil, c.inFlight))
		m.requests.many.Add(-int64(crowdedFor + time.Millisecond))
		require.NoError(t, m.Stoppable())
	}
}
