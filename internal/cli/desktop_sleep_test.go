package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
)

func TestACreationSaysSoIfItsSiteHasIgnoredSleepAfter(t *testing.T) {
	const create = "desktop create alice --image blank --site harbor --sleep-after "
	old := &fakeNode{desktop: alice()}
	fakeCluster(t, old, old)
	o := invoke(t.Context(), create+"30m")
	require.Equal(t, exitFailed, o.code)
	require.Contains(t, o.stderr, "alice is created, but will not sleep")
	succeed(t, create+"never")

	upgraded := &fakeNode{desktop: alice()}
	upgraded.desktop.SleepAfter = durationpb.New(30 * time.Minute)
	fakeCluster(t, upgraded, upgraded)
	succeed(t, create+"30m")
}
