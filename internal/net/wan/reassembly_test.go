package wan

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const linkRate = 100_000_000 / 8

// A receiver is a reassembler with one peer and a clock that the test moves.
type receiver struct {
	reassembler
	replays replayFilter
	now     time.Time
}

func newReceiver() *receiver {
	return &receiver{reassembler: reassembler{pending: map[assemblyKey]*assembly{}}}
}

func (r *receiver) take(t require.TestingT, message uint64, index int, body []byte) ([]byte, bool) {
	got, done, err := r.add(header{message: messageID{number: message}, shard: uint32(index)}, body, &r.replays, r.now)
	require.NoError(t, err)
	return got, done
}

func bodies(t require.TestingT, l layout, message []byte) (bodies [][]byte) {
	for i := range l.dataShards() {
		bodies = append(bodies, append(l.encode(), l.dataShard(message, i)...))
	}
	parity, err := l.parityShards(message)
	require.NoError(t, err)
	for _, shard := range parity {
		bodies = append(bodies, append(l.encode(), shard...))
	}
	return bodies
}

func TestMessageArrivesOnceAndAtOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := randomBytes(rapid.IntRange(0, 200_000).Draw(t, "size"))
		l := newLayout(len(message)).withData(rapid.IntRange(0, maxGroupData).Draw(t, "rows")).withParity(rapid.IntRange(0, 40).Draw(t, "run"))
		shards, r := bodies(t, l, message), newReceiver()
		seen, held := map[int]bool{}, make([]int, l.groups)
		for _, i := range rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)).Perm(2 * len(shards)) {
			i /= 2
			was := slices.Min(held) >= l.data
			if !seen[i] {
				seen[i] = true
				held[i%l.groups]++
			}
			got, done := r.take(t, 1, i, shards[i])
			require.Equal(t, !was && slices.Min(held) >= l.data, done)
			require.True(t, !done || bytes.Equal(message, got))
		}
		require.Zero(t, r.bytes)
	})
}

func TestLargestMessageIsRepaired(t *testing.T) {
	message := randomBytes(MaxPayload)
	l, r := newSchedule(MaxPayload, Pacing{linkRate, true}).layout, newReceiver()
	for i, body := range bodies(t, l, message) {
		if i < 100 {
			continue
		}
		if got, done := r.take(t, 1, i, body); done {
			require.True(t, bytes.Equal(message, got))
			return
		}
	}
	require.Fail(t, "the message never arrived")
}

func TestReassemblyIsBounded(t *testing.T) {
	r, small := newReceiver(), bodies(t, newLayout(2000).withParity(0), randomBytes(2000))
	large := newLayout(MaxPayload).withParity(1 << 20)
	for message := range uint64(10) {
		r.now = r.now.Add(time.Millisecond)
		r.take(t, message, 0, append(large.encode(), make([]byte, large.shardSize)...))
		require.LessOrEqual(t, r.bytes, assemblyBytes)
		require.Contains(t, r.pending, assemblyKey{message: messageID{number: message}})
	}

	r.now = r.now.Add(assemblyTimeout)
	r.take(t, 100, 0, small[0])
	r.expire(r.now)
	require.Len(t, r.pending, 1)
	r.expire(r.now.Add(assemblyTimeout))
	for i, body := range small {
		_, done := r.take(t, 100, i, body)
		require.False(t, done)
	}
	require.Zero(t, r.bytes)
}

// arrival returns when enough of a burst has left for it to be rebuilt, if it ever has.
func arrival(s schedule, lost func(at time.Duration) bool) (time.Duration, bool) {
	held, unfinished := make([]int, s.groups), s.groups
	for i := range s.shards() {
		if lost(s.departure(i)) {
			continue
		}
		if held[i%s.groups]++; held[i%s.groups] == s.data {
			if unfinished--; unfinished == 0 {
				return s.departure(i), true
			}
		}
	}
	return 0, false
}

func TestASmallBurstsParityIsSmallToo(t *testing.T) {
	const rate = 12_500_000
	for _, size := range []int{100, 1000, 4000} {
		onLink := BurstLoad(size, rate).Seconds() * rate
		require.Less(t, onLink, float64(3*size+5000), "%d bytes", size)
	}
}

func TestADatagramJustOverOnePacketTakesAtMostFourTimesItsSizeOnTheWAN(t *testing.T) {
	for _, size := range []int{maxShard + 1, 2000, 8000} {
		l := datagramLayout(size, true)
		require.GreaterOrEqual(t, l.parity, datagramLayout(size, false).parity)
		require.Less(t, l.shards()*(l.shardSize+shardOverhead), 4*size)
	}
}

func TestBurstSurvivesAnyOneOutage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSchedule(rapid.IntRange(0, 1500).Draw(t, "KB")*1000, Pacing{rapid.IntRange(1, 1000).Draw(t, "Mbit/s") * 125_000, true})
		for start := -maxOutage; start < min(s.departure(s.shards()), 10*maxOutage); start += time.Millisecond {
			_, ok := arrival(s, func(at time.Duration) bool { return at >= start && at < start+maxOutage })
			require.True(t, ok, "outage at %v", start)
		}
	})
}

// lossInRuns loses a share of the packets, in runs of mean 5 that also end after 10 ms.
func lossInRuns(rng *rand.Rand, share float64) func(time.Duration) bool {
	until := time.Duration(-1)
	return func(at time.Duration) bool {
		if at < until && rng.Float64() < 0.8 {
			return true
		}
		until = -1
		if rng.Float64() < share/5/(1-share) {
			until = at + 10*time.Millisecond
		}
		return until > 0
	}
}

// lossInOutages loses everything for a share of the time, in outages of 5 to 10 ms.
func lossInOutages(rng *rand.Rand, share float64) func(time.Duration) bool {
	start, end := -time.Second, -time.Second
	return func(at time.Duration) bool {
		for end <= at {
			start = end + time.Duration(rng.ExpFloat64()*7.5e6*(1-share)/share)
			end = start + 5*time.Millisecond + time.Duration(rng.Int64N(5e6))
		}
		return at >= start
	}
}

func TestBurstSurvivesTwoPercentLoss(t *testing.T) {
	const trials = 5000
	for _, size := range []int{1000, 10_000, 64 << 10, 256 << 10, 1_500_000} {
		s := newSchedule(size, Pacing{linkRate, true})
		for name, model := range map[string]func(*rand.Rand, float64) func(time.Duration) bool{"runs": lossInRuns, "outages": lossInOutages} {
			rng := rand.New(rand.NewPCG(1, uint64(size)))
			var delays []time.Duration
			for range trials {
				if at, ok := arrival(s, model(rng, 0.02)); ok {
					delays = append(delays, at-s.departure(s.dataShards()-1))
				}
			}
			slices.Sort(delays)
			t.Logf("%d bytes, %d+%d shards, %s: %d of %d lost, p99 delay %v",
				size, s.dataShards(), s.shards()-s.dataShards(), name, trials-len(delays), trials, delays[len(delays)*99/100])
			require.LessOrEqual(t, trials-len(delays), trials/200)
		}
	}
}

func BenchmarkCoding(b *testing.B) {
	for _, size := range []int{10_000, 256 << 10, 1_500_000} {
		message, l := randomBytes(size), newSchedule(size, Pacing{linkRate, true}).layout
		b.Run(fmt.Sprint("parity/", size), func(b *testing.B) {
			for b.Loop() {
				_, err := l.parityShards(message)
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprint("repair-every-group/", size), func(b *testing.B) {
			shards := bodies(b, l, message)
			for b.Loop() {
				r := newReceiver()
				for i := 2 * l.groups; i < len(shards); i++ {
					r.take(b, 1, i, shards[i])
				}
			}
		})
	}
}
