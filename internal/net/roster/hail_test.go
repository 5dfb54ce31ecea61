package roster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestASiteThatHasBeenSlowIsNotLateUntilItHasHadTwiceAsLong(t *testing.T) {
	r := newRig(t, names(2, 1)...)
	book := r.book(r.first)
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(Config{Book: book, Identity: r.identities["s0/0"], Send: func(cluster.Node, []byte) {}})
		hail := func(within time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			_, err := k.Hail(ctx, "s1")
			return err
		}
		require.ErrorIs(t, hail(800*time.Millisecond), context.DeadlineExceeded)
		k.heard("s1/0")
		require.ErrorIs(t, hail(time.Millisecond), ErrNotDue)
		k.heard("s1/0") // as by the answer to an earlier hail
		require.ErrorIs(t, hail(1500*time.Millisecond), ErrNotDue)
		require.ErrorIs(t, hail(time.Minute), ErrStillSilent)
		k.heard("s1/0")
		require.ErrorIs(t, hail(1700*time.Millisecond), ErrStillSilent, "an outage is no measure of its speed")

		<-time.After(2 * lagLasts)
		k.heard("s1/0")
		require.ErrorIs(t, hail(time.Millisecond), context.DeadlineExceeded)
	})
}
