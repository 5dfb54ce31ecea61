package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPieceSitsOutTheHushesThatHaveBegunAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		waits := func() time.Duration {
			began := time.Now()
			p.begin().End()
			return time.Since(began)
		}
		require.Zero(t, waits())

		time.AfterFunc(2*piece, p.hush())
		time.AfterFunc(piece, p.hush())
		require.Equal(t, 2*piece, waits())
		require.Zero(t, waits())

		p.hush() // and nobody ends it
		time.AfterFunc(piece, func() { p.hush() })
		require.Equal(t, longestHush, waits())
		require.Equal(t, piece, waits())
		require.Zero(t, waits())
	})
}
