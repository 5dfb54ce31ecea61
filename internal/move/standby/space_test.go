package standby

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAnHeirsCopiesGiveWayAsItsDiskFills(t *testing.T) {
	held := status{id: spec.ID}
	copies := []status{{}, held, {plan: plan{away: true}}, {plan: plan{away: true}, id: spec.ID}}
	for _, c := range []struct {
		size, free, disks int64 // in MiB
		allowed           int   // the last so many of: a new and a held copy of a running desktop's, and the same of a standby's
	}{
		{1600, 250, 9999, 4},
		{1600, 249, 9999, 3},
		{1600, 199, 9999, 2},
		{1600, 124, 9999, 1},
		{1600, 99, 9999, 0},
		{1600, 50, 40, 4},
		{1600, 39, 1, 0},
		{0, 0, 0, 4},
	} {
		sp := space{size: c.size << 20, free: c.free << 20, disks: c.disks << 20}
		for i, st := range copies {
			require.Equal(t, i >= len(copies)-c.allowed, sp.allows(st), "copy %d in %+v", i, c)
		}
	}
}

func TestAConfiguredQuotaHoldsBackTheSecondCopiesOfStandbysAlone(t *testing.T) {
	running, fresh, held := status{}, status{plan: plan{away: true}}, status{plan: plan{away: true}, id: spec.ID}
	for used, want := range map[int64][]bool{1500: {true, true, true}, 1501: {true, false, true}, 1601: {true, false, false}} {
		sp := space{quota: 1600, used: used}
		require.Equal(t, want, []bool{sp.allows(running), sp.allows(fresh), sp.allows(held)}, "with %d used", used)
	}
}

func TestStandbysLeaveDesktopsMoreThanTheFloorAndTakeAllButASixteenth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sp := space{size: rapid.Int64Range(1<<30, 1<<46).Draw(t, "size"), disks: rapid.Int64Range(0, 1<<48).Draw(t, "disks")}
		require.False(t, ledger.Space{Size: sp.size, Free: sp.keptFree()}.Short())
		require.LessOrEqual(t, sp.keptFree(), sp.size/16)
	})
}
