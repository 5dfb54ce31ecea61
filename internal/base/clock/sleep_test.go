package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPollFallsInWithTheBeatAndIsNeverMuchEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const late = time.Millisecond
		time.Sleep(UntilBeat(shortestBeat) + shortestBeat - late)
		for range 20 {
			wait := TowardsBeat(shortestBeat)
			require.GreaterOrEqual(t, wait, shortestBeat*9/10)
			require.LessOrEqual(t, wait, shortestBeat)
			time.Sleep(wait + late)
		}
		require.Equal(t, shortestBeat-late, UntilBeat(shortestBeat))
	})
}
