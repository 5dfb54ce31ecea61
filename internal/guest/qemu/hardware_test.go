package qemu

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestAnEmulatedGuestsProcessorsDoNotShareOneCore(t *testing.T) {
	arguments := spec{Config: guest.Config{MemoryBytes: 256 * mib, Accelerator: guest.Emulation}, Settings: Settings{CPUs: 2}}.arguments()
	at := slices.Index(arguments, "-accel")
	require.Positive(t, at)
	openbug.Shows(t, "two-processors-run-stale-code", func(t openbug.T) { require.NotContains(t, arguments[at+1], "thread=single") })
}
