package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func copying(round uint32, left uint64) *apiv1.Move {
	return &apiv1.Move{State: apiv1.MoveState_MOVE_STATE_COPYING, Round: round, BytesLeft: left}
}

func TestBarFillsAndIsCleared(t *testing.T) {
	var out strings.Builder
	d := &Display{w: &out, columns: func() int { return 120 }}
	d.Update(copying(1, 100))
	d.Update(copying(2, 25))
	d.Update(&apiv1.Move{State: apiv1.MoveState_MOVE_STATE_ARRIVED})
	require.Equal(t, []string{
		"",
		"[                    ] round 1: 100 B left, dirty 0 B/s, forecast freeze unknown",
		"[===============     ] round 2: 25 B left, dirty 0 B/s, forecast freeze unknown",
		"",
	}, strings.Split(out.String(), eraseLine))
}

func TestBarNeverWraps(t *testing.T) {
	for columns := 1; columns < 100; columns++ {
		var out strings.Builder
		(&Display{w: &out, columns: func() int { return columns }}).Update(copying(1, 0))
		require.Less(t, len(strings.TrimPrefix(out.String(), eraseLine)), columns)
	}
}

func TestPlainLinesComeOnlyWithNewsOrTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		d := New(&out)
		d.Update(copying(1, 90))
		d.Update(copying(1, 80))
		time.Sleep(plainInterval)
		d.Update(copying(1, 70))
		held := copying(2, 60)
		held.Reason = "link\rdown"
		d.Update(held)
		d.Update(held)
		require.Regexp(t, `^round 1: 90 B.*\nround 1: 70 B.*\nheld up: link\\rdown\nround 2: 60 B.*\n$`, out.String())
	})
}

func TestArrivalClaimsAMatchOnlyIfThereIsOne(t *testing.T) {
	for want, destination := range map[string]*apiv1.Checksums{
		"match at the cutover, but": {Memory: "a", Disk: "b"}, "DIFFER": {Memory: "a", Disk: "c"}, "not reported": nil,
	} {
		var out strings.Builder
		Arrival(&out, &apiv1.Move{Source: &apiv1.Checksums{Memory: "a", Disk: "b"}, Destination: destination})
		require.Regexp(t, "checksums +"+want, out.String())
	}
}
