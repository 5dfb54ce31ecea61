package standby

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnHeirsCopiesGiveWayAsItsDiskFills(t *testing.T) {
	held := status{id: spec.ID}
	copies := []status{{}, held, {plan: plan{away: true}}, {plan: plan{away: true}, id: spec.ID}}
	for _, c := range []struct {
		space
		allowed int // the last so many of: a new and a held copy of a running desktop's, and the same of a standby's
	}{
		{space{1600, 250, 9999}, 4},
		{space{1600, 249, 9999}, 3},
		{space{1600, 199, 9999}, 2},
		{space{1600, 124, 9999}, 1},
		{space{1600, 99, 9999}, 0},
		{space{1600, 50, 40}, 4},
		{space{}, 4},
	} {
		for i, st := range copies {
			require.Equal(t, i >= len(copies)-c.allowed, c.allows(st), "copy %d in %+v", i, c.space)
		}
	}
}
