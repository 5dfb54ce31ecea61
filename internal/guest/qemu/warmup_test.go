package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestAWarmUpEndsWithTheTranslating(t *testing.T) {
	type poll struct {
		blocks int
		work   time.Duration
	}
	cold, calm, starved := poll{500, warmUpPoll}, poll{1, warmUpPoll}, poll{}
	for name, c := range map[string]struct {
		polls []poll // the last repeats
		want  time.Duration
	}{
		"a guest that has its code":    {[]poll{cold, cold, cold, calm}, 3 * warmUpPoll},
		"one that waits for a core":    {[]poll{cold, starved, starved, starved, cold, calm}, 5 * warmUpPoll},
		"one that never has all of it": {[]poll{cold}, warmUpPoll + mostWarmUpWork},
	} {
		var w warmUp
		var sum poll
		var at clock.Time
		for i := 0; at == 0; i++ {
			p := c.polls[min(i, len(c.polls)-1)]
			sum = poll{sum.blocks + p.blocks, sum.work + p.work}
			at = w.note(clock.Time(time.Duration(i+1)*warmUpPoll), sum.blocks, map[int]thread{1: {sum.work, true}})
		}
		require.Equal(t, c.want, time.Duration(at), name)
	}
}
