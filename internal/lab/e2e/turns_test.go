package e2e

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

var clustersAtOnce = flag.Int("clusters", 0, "how many clusters run at once, in place of a share of the cores")

// clusters bounds how many run at once, since their desktops are held to real leases.
var clusters = sync.OnceValue(func() chan struct{} {
	cores := runtime.GOMAXPROCS(0)
	switch build, _ := debug.ReadBuildInfo(); {
	case *clustersAtOnce > 0:
		return make(chan struct{}, *clustersAtOnce)
	case slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}):
		return make(chan struct{}, max(cores/4, 1))
	case holdToDeadlines:
		return make(chan struct{}, max(cores/2, 1))
	}
	return make(chan struct{}, max(cores/2, 2))
})

// takeTurn makes the test parallel, and returns once the machine has room for its cluster.
// In CI the turns come from its queue, and tools/ci/needs.go lists the tests that need more cores or time than most.
// A test whose subtests take turns must call t.Parallel itself, or all other tests wait for it.
func takeTurn(t *testing.T) {
	t.Parallel()
	if queue := os.Getenv(turn.SocketVariable); queue != "" {
		held, err := turn.Ask(queue, t.Name())
		require.NoError(t, err)
		t.Cleanup(func() { held.Close() })
		return
	}
	clusters() <- struct{}{}
	t.Cleanup(func() { <-clusters() })
}
