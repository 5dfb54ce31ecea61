package wan

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeFindsAnOlderOneThatItHasNeverHeardFrom(t *testing.T) {
	for version, older := range map[int]bool{Version - 1: true, Version: false} {
		bed := newTestbed(t, "a")
		self := bed.start("a/1")
		bed.start("a/2", speaking(version)) // and the third is down
		require.Eventually(t, func() bool {
			self.silent.Clear() // on a busy machine an answer can be late
			return self.AnyOlder(t.Context()) == older && self.Speaks("a/2") == version
		}, patience, surveyWithin/10, "beside version %d", version)
	}
}

func TestAnOlderNodeStillCountsOnceItIsSilent(t *testing.T) {
	self := newTestbed(t, "a").start("a/1")
	gone, err := self.peer("a/2")
	require.NoError(t, err)
	require.NoError(t, self.heard(gone, Version-1))
	require.True(t, self.AnyOlder(t.Context()), "as it fails to answer")
	require.True(t, self.AnyOlder(t.Context()), "while surveys leave it out")

	require.NoError(t, self.heard(gone, Version))
	require.False(t, self.AnyOlder(t.Context()), "once it has been upgraded")
}
