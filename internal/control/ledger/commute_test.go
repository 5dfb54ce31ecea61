package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACommuteOutlastsHintsAndComesBeforeHabits(t *testing.T) {
	for want, d := range map[string]*Desktop{"w": travelled("h"), "h": travelled("h", "w"), "wc": travelled("h", "c", "h"), "hw": travelled("w", "c")} {
		d.Commute, d.Hints = Commute{Home: "h", Work: "w"}, []Hint{{Site: "x", Given: friday}}
		require.Equal(t, "x"+want, likely(d, friday))
		require.Equal(t, want, likely(d, friday.Add(1000*time.Hour)))
	}
}
