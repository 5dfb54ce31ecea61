package wan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeFindsAnOlderOneThatItHasNeverHeardFrom(t *testing.T) {
	for version, older := range map[int]bool{1: true, 2: false, 3: false} {
		bed := newTestbed(t, "a")
		self := bed.start("a/1", speaking(2))
		bed.start("a/2", speaking(version)) // and the third is down
		require.Equal(t, older, self.AnyOlder(t.Context()), "beside version %d", version)
	}
}
