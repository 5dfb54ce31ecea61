package qemu

import (
	"bufio"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

func TestARestartCountsThoughQEMUTellsOfTheEjectionAfterIt(t *testing.T) {
	for restartedAt, stranded := range map[int]bool{100_020: true, 99_980: true, 90_000: false} { // in ms, beside an ejection that is told at 100 s
		ours, file, err := socket.Pair()
		require.NoError(t, err)
		go func() {
			defer file.Close()
			const event = `{"event":%q,"timestamp":{"seconds":%d,"microseconds":%d}}`
			_, _ = fmt.Fprintf(file, `{"QMP":{}}`+event+event, "RESET", restartedAt/1000, restartedAt%1000*1000, "DEVICE_DELETED", 100, 0)
			for commands := bufio.NewScanner(file); commands.Scan(); {
				_, _ = fmt.Fprint(file, `{"return":""}`)
			}
		}()
		monitor, err := qmp.Open(ours)
		require.NoError(t, err)
		require.Equal(t, stranded, (&emulator{monitor: monitor}).replug(), restartedAt)
		require.NoError(t, ours.Close())
	}
}
