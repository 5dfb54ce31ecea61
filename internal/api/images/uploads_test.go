package images

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAnUploadEndsWithItsCallItsDaemonOrItsSender(t *testing.T) {
	state, now := ledger.NewState("a"), time.Now()
	state.Uploads = []ledger.Upload{{Name: "import", Layer: page.Hash{1}, Node: "a/1"}}
	taker, other := &Library{Self: "a/1", uploads: []string{"import"}}, &Library{Self: "a/2"}
	var seen map[ledger.Upload]time.Time
	ends := func(s *Library, after time.Duration) bool {
		var over []ledger.Upload
		now = now.Add(after)
		over, seen = s.uploadsOver(state, seen, now)
		return len(over) > 0
	}
	require.False(t, ends(taker, 0) || ends(taker, time.Hour) || ends(other, time.Hour))
	taker.uploads = nil
	require.True(t, ends(taker, 0))
	state.Nodes["a/1"] = ledger.Node{Health: ledger.Gone}
	require.True(t, ends(other, 0))

	state.Images["import"] = ledger.Image{Layers: []page.Hash{{1}}, Private: true}
	require.False(t, ends(other, 0) || ends(other, takenWithin/2))
	require.True(t, ends(other, takenWithin/2))
}

func TestAnErrandThatHangsIsGivenUpAndCleanedUpAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, thawed, cleaned := errors.New("slow"), make(chan struct{}), make(chan struct{})
		disk := &errands{hung: func() error { return slow }}
		require.ErrorIs(t, disk.do(func() error {
			disk.finally(func() { close(cleaned) })
			<-thawed
			return nil
		}), slow)
		disk.end()
		synctest.Wait()
		require.False(t, chans.Closed(cleaned))
		close(thawed)
		<-cleaned
	})
}
