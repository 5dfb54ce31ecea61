package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestLargeWritesThatComeTogetherShareASlowSync(t *testing.T) {
	play(t, func(s stage) {
		const sync, apart, requests = 200 * time.Millisecond, 4 * time.Millisecond, 3
		s.stormy, s.d.idle = true, true
		s.run(time.Second)
		for _, n := range s.site("a") {
			n.slowDisk(sync)
		}
		// burst returns how long its last request took.
		burst := func(fill byte) time.Duration {
			var began time.Duration
			acknowledged := 0
			for range requests {
				fill++
				content, blocks := bytes.Repeat([]byte{fill}, page.Size), make([]store.Block, 100)
				for i := range blocks {
					blocks[i] = store.Pack(page.Number(101+i), page.Sum(content), content)
				}
				began = s.now
				s.node("a/1").daemon.agent.Write(s.d.name, s.d.record.Epoch, blocks, false, func(err error) {
					require.NoError(s, err)
					acknowledged++
				})
				s.run(apart)
			}
			s.until("all are acknowledged", soon, func() bool { return acknowledged == requests })
			defer s.run(2 * sync)
			return s.now - began
		}
		require.Greater(s, burst(0), sync*3/2, "the disk is not yet known to be slow")
		require.Less(s, burst(requests), sync*3/2)
	})
}
