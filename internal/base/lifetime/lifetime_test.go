package lifetime

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWorkOutlastsItsCallerAndEndsWithItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type caller struct{}
		server, stop := context.WithCancel(t.Context())
		call, hangUp := context.WithCancel(context.WithValue(Begin(server), caller{}, "ann"))
		work, endWork := Outlast(call)
		nested, endNested := Outlast(work)
		defer endNested()

		hangUp()
		synctest.Wait()
		require.NoError(t, work.Err())

		endWork()
		synctest.Wait()
		require.Error(t, work.Err())
		require.NoError(t, nested.Err())
		require.Equal(t, "ann", nested.Value(caller{}))

		stop()
		synctest.Wait()
		require.Error(t, nested.Err())
	})
}
