package preload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestTheLikeliestLargeStandbysAreLoadedWhileTheyFit(t *testing.T) {
	const gib = 1 << 30
	now := time.Now()
	kept := func(name string, memory int64, worth float64, age time.Duration) *ledger.Desktop {
		return &ledger.Desktop{Name: name, Spec: ledger.Spec{MemoryBytes: memory}, Remains: ledger.Remains{Worth: worth, Valued: now.Add(-age)}}
	}
	loaded := func(spare int64) (names []string) {
		for _, d := range worthLoading([]*ledger.Desktop{
			kept("small", gib/4, ledger.Hinted, 0), kept("unlikely", gib, 0.3, 0), kept("forgotten", gib, ledger.Likely, 1000*time.Hour),
			kept("possible", gib, 0.5, 0), kept("likely", 8*gib, ledger.Likely, 0), kept("hinted", 4*gib, ledger.Hinted, 0),
		}, spare, now) {
			names = append(names, d.Name)
		}
		return names
	}
	require.Equal(t, []string{"hinted", "likely", "possible"}, loaded(100*gib))
	require.Equal(t, []string{"hinted", "likely"}, loaded(24*gib))
	require.Equal(t, []string{"hinted", "possible"}, loaded(23*gib))
	require.Empty(t, loaded(gib))
	require.Empty(t, loaded(-gib))
}

func TestSmallLeftoversStayInTheRoomThatPreloadsLeave(t *testing.T) {
	const mib = 1 << 20
	now := time.Now()
	gone := func(spare int64, scarce bool) []string {
		var kept []*ledger.Desktop
		for i, name := range []string{"unlikely", "large", "possible", "likely", "never here"} {
			d := &ledger.Desktop{Name: name, Spec: ledger.Spec{MemoryBytes: 256 * mib}, Remains: ledger.Remains{Worth: 0.35 + 0.1*float64(i), Valued: now}}
			if kept = append(kept, d); name == "large" {
				d.Spec.MemoryBytes = 1024 * mib
			}
		}
		return surplus([]string{"deleted", "unlikely", "large", "possible", "likely"}, kept, worthLoading(kept, spare, now), spare, scarce, now)
	}
	require.Equal(t, []string{"deleted", "unlikely"}, gone(3072*mib, false))
	require.Equal(t, []string{"deleted", "unlikely", "possible"}, gone(3071*mib, false))
	require.Equal(t, []string{"deleted", "unlikely", "possible"}, gone(3072*mib, true))
	require.Equal(t, []string{"deleted", "unlikely", "large"}, gone(1024*mib, false))
	require.Len(t, gone(0, false), 5)
}
