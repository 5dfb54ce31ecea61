package site

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestOneStopThatIsNoticedInTwoWaysIsOneStall(t *testing.T) {
	stall := func(began, ended int64, cause string) ledger.RecordStall {
		return ledger.RecordStall{Name: "ann", Ended: time.Unix(ended, 0), Length: time.Duration(ended-began) * time.Second, Cause: cause}
	}
	q := stallQueue{held: true}
	for _, s := range []ledger.RecordStall{stall(2, 63, "lease"), stall(1, 63, writeWaited), stall(0, 64, "daemon"), stall(65, 66, writeWaited)} {
		q.add(s)
	}
	require.Equal(t, []ledger.RecordStall{stall(0, 64, "lease; daemon"), stall(65, 66, writeWaited)}, q.waiting["ann"])
}

func TestStallsThatAreTooManyToWaitApartAreAddedUp(t *testing.T) {
	var q stallQueue
	for i := range int64(maxWaiting + 2) {
		q.add(ledger.RecordStall{Name: "ann", Ended: time.Unix(60*i, 0), Length: time.Second, Cause: "lease"})
	}
	require.Len(t, q.waiting["ann"], maxWaiting)
	last := q.waiting["ann"][maxWaiting-1]
	require.Equal(t, 3*time.Second, last.Length)
	require.Equal(t, "lease (several stops, added up)", last.Cause)
}
