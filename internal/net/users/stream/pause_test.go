package stream

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitsAcrossPauses asks for 1,500 bytes with as many, over a lossy path of 80 ms. The answering end often pauses, and then
// resumes either where it was or, as after a move, on a path of which neither end knows anything.
// The uplinks hold both ends to a limit, as they do beside a cutover, unless that is zero.
// It returns, sorted, how long each request took that met a pause.
func waitsAcrossPauses(t *testing.T, pause time.Duration, moves bool, limit float64) (waits []time.Duration) {
	p := newPair(t, wan(100, 0.02))
	write := func(s *Stream) {
		s.Write(nil, make([]byte, MaxRecord))
		s.Write(nil, make([]byte, 1500-MaxRecord))
	}
	p.feed = func() {
		p.ends[0].Limit(p.now, limit)
		p.ends[1].Limit(p.now, limit)
	}
	answered := false
	p.take[1] = func(record []byte) bool {
		if len(record) < MaxRecord {
			write(p.ends[1])
		}
		return true
	}
	p.take[0] = func(record []byte) bool {
		answered = len(record) < MaxRecord
		return true
	}
	await := func() {
		for !answered {
			p.run(time.Millisecond)
		}
		answered = false
	}
	for range 2000 {
		for range 3 {
			write(p.ends[0])
			await()
		}
		began := p.now
		write(p.ends[0])
		p.paused = true
		p.run(pause)
		if p.paused = false; moves {
			p.ends[1].Restart(p.now)
			p.run(p.wires[1].delay)
			p.ends[0].Restart(p.now)
		}
		await()
		waits = append(waits, p.now.Sub(began))
	}
	slices.Sort(waits)
	return waits
}

func TestAPauseAndLostPacketsTogetherAddUnderHalfASecond(t *testing.T) {
	const pause, usual = 300 * time.Millisecond, 80 * time.Millisecond
	for _, c := range []struct {
		moves bool
		limit float64
	}{{false, 0}, {true, 0}, {true, 400 << 10}} {
		waits := waitsAcrossPauses(t, pause, c.moves, c.limit)
		t.Logf("%+v: median %v, p99 %v, longest %v", c, waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
		require.Less(t, waits[len(waits)-1]-usual, 500*time.Millisecond)
	}
}

// This needs the new host's packets to come straight to the client. By way of the old site, 66 of these moves would add over half a second.
func TestTheLongestPauseAndLostPacketsTogetherAddUnderHalfASecond(t *testing.T) {
	const pause, usual = 490 * time.Millisecond, 80 * time.Millisecond
	waits := waitsAcrossPauses(t, pause, true, 0)
	require.LessOrEqual(t, waits[len(waits)-1]-usual, 500*time.Millisecond)
}
