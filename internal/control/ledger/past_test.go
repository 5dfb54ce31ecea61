package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestClocksThatAreAllAheadMakeTheLedgerForgetNothing(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	_, live := pki.NewUserToken(noon.Add(12 * time.Hour))
	_, revoked := pki.NewUserToken(noon.Add(12 * time.Hour))
	require.NoError(t, f.tryAt(noon, "a/1", LearnUsers{From: "b", Users: Users{"ann": {{ID: live, Issued: noon}}}}))
	require.NoError(t, f.tryAt(noon, "a/1", Revoke{Revocations: []Revocation{{Token: revoked}}}))
	require.NoError(t, f.tryAt(noon, "a/1", BarCredentials{Barred{"eve": noon.Add(12 * time.Hour)}}))
	remembersAfter := func(passed time.Duration) [3]bool {
		ahead := noon.Add(72 * time.Hour)
		require.NoError(t, f.tryAt(ahead, "a/1", CountTime{f.Revoked.Counted.Index, passed}))
		for _, node := range []cluster.Node{"a/1", "a/2", "a/3"} {
			require.NoError(t, f.tryAt(ahead, node, Revoke{}))
			require.NoError(t, f.tryAt(ahead, node, BarCredentials{Barred{"max": ahead.Add(time.Hour)}}))
		}
		return [3]bool{len(f.Users["ann"]) == 1, f.Revoked.Tokens[revoked], f.Bars("eve")}
	}
	seen := f.Revoked.Counted.Index
	require.Equal(t, [3]bool{true, true, true}, remembersAfter(time.Hour))
	require.ErrorIs(t, f.tryAt(noon, "a/2", CountTime{seen, time.Hour}), ErrStale, "the same hour counts once")
	require.Equal(t, [3]bool{}, remembersAfter(71*time.Hour), "the clocks were right after all")
}
