package stream

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A wire is one direction of a path, with a queue in front of it.
type wire struct {
	bytesPerSecond float64
	delay, queue   time.Duration
	loss           float64
	random         *rand.Rand

	free          clock.Time
	packets       []timed
	sent, dropped int // the latter for want of room
	longest       time.Duration
}

type timed struct {
	at      clock.Time
	encoded []byte
}

func (w *wire) put(now clock.Time, encoded []byte) {
	w.sent++
	if w.free.Sub(now) > w.queue {
		w.dropped++
		return
	}
	w.free = max(w.free, now).Add(time.Duration(float64(len(encoded)+120) / w.bytesPerSecond * 1e9))
	if w.longest = max(w.longest, w.free.Sub(now)); w.random.Float64() >= w.loss {
		w.packets = append(w.packets, timed{w.free.Add(w.delay), encoded})
	}
}

// A pair is two ends on a simulated clock. End i sends on wire i.
type pair struct {
	t     testing.TB
	now   clock.Time
	ends  [2]*Stream
	wires [2]*wire
	take  [2]func([]byte) bool
	feed  func()

	paused bool // end 1 does nothing, and its packets wait
}

func newPair(t testing.TB, w wire) *pair {
	p := &pair{t: t, now: clock.Time(time.Hour), feed: func() {}}
	for i := range p.ends {
		w.random = rand.New(rand.NewPCG(1, uint64(i)))
		p.ends[i], p.wires[i] = New(p.now, new(State), make([]byte, MaxWindow)), new(w)
		p.take[i] = func([]byte) bool { return true }
	}
	return p
}

func (p *pair) run(length time.Duration) {
	for end := p.now.Add(length); p.now < end; {
		next := end
		running := p.ends[:]
		if p.paused {
			running = running[:1]
		}
		for i, s := range running {
			for in := p.wires[1-i]; len(in.packets) > 0 && in.packets[0].at <= p.now; in.packets = in.packets[1:] {
				packet, err := Decode(in.packets[0].encoded)
				require.NoError(p.t, err)
				s.Receive(p.now, packet, p.take[i])
			}
			p.feed()
			for packet, ok := s.Send(p.now); ok; packet, ok = s.Send(p.now) {
				p.wires[i].put(p.now, packet.Append(nil))
			}
			if s.Deadline() <= p.now {
				p.t.Fatal("an end with nothing to send has a deadline that has passed")
			}
		}
		for i, s := range running {
			if next = min(next, s.Deadline()); len(p.wires[1-i].packets) > 0 {
				next = min(next, p.wires[1-i].packets[0].at)
			}
		}
		p.now = max(next, p.now+1)
	}
}

func wan(mbit, loss float64) wire {
	return wire{bytesPerSecond: mbit * 1e6 / 8, delay: 40 * time.Millisecond, queue: 50 * time.Millisecond, loss: loss}
}

// flood returns the Mbit/s that arrive.
func (p *pair) flood(length time.Duration) float64 {
	record, before := make([]byte, MaxRecord), p.ends[1].state.Taken
	p.feed = func() {
		for p.ends[0].Room() >= Size(MaxRecord) {
			p.ends[0].Write(nil, record)
		}
	}
	p.run(length)
	return float64(p.ends[1].state.Taken-before) * 8 / 1e6 / length.Seconds()
}

func TestBulkFillsThePathAndDoesNotOverrunIt(t *testing.T) {
	for _, c := range []struct{ mbit, loss, least float64 }{{100, 0, 75}, {100, 0.01, 35}, {10, 0, 8}, {10, 0.01, 8}, {1, 0.01, 0.75}, {10, 0.1, 6}} {
		p := newPair(t, wan(c.mbit, c.loss))
		p.flood(2 * time.Second)
		w := p.wires[0]
		w.sent, w.dropped = 0, 0
		got := p.flood(24 * time.Second / time.Duration(max(c.mbit/8, 1)))
		t.Logf("%v: %.2f Mbit/s; %d of %d packets overran the queue; round trip %v", c, got, w.dropped, w.sent, p.ends[0].RoundTrip())
		require.Greater(t, got, c.least)
		require.Less(t, w.dropped, w.sent/20)
	}
}

func TestBulkSlowsDownWithThePath(t *testing.T) {
	p := newPair(t, wan(50, 0.01))
	p.flood(2 * time.Second)
	w := p.wires[0]
	w.bytesPerSecond /= 10
	p.flood(5 * time.Second)
	w.sent, w.dropped = 0, 0
	require.Greater(t, p.flood(5*time.Second), 3.5)
	require.Less(t, w.dropped, w.sent/20)
}

func TestALimitHoldsWhileItIsRepeatedAndLeavesNoTrace(t *testing.T) {
	p := newPair(t, wan(20, 0))
	free := p.flood(3 * time.Second)
	for i := range 20 {
		p.ends[0].Limit(p.now, 1e6/8)
		if got := p.flood(limitLasts / 2); i > 0 {
			require.InDelta(t, 0.9, got, 0.1)
		}
	}
	p.flood(limitLasts)
	require.InDelta(t, free, p.flood(time.Second), free/5)
}

func TestAScreenIsSentOnceFromTheFrontOfTheRing(t *testing.T) {
	p, record := newPair(t, wan(100, 0)), slices.Repeat([]byte{1}, 1000)
	for range 2000 {
		p.ends[0].Write(nil, record)
		p.run(40 * time.Millisecond)
	}
	require.Equal(t, 2000, p.wires[0].sent)
	require.NotContains(t, p.ends[0].ring[12_000:], byte(1), "a round trip's worth is 3,000 bytes")
}

func TestALostRequestOrReplyCostsLessThanARoundTrip(t *testing.T) {
	p := newPair(t, wan(100, 0.01))
	var waits []time.Duration
	ask := func() { p.ends[0].Write(nil, binary.BigEndian.AppendUint64(nil, uint64(p.now))) }
	p.take[1] = func(request []byte) bool { p.ends[1].Write(nil, request); return true }
	p.take[0] = func(reply []byte) bool {
		waits = append(waits, p.now.Sub(clock.Time(binary.BigEndian.Uint64(reply))))
		ask()
		return true
	}
	ask()
	p.run(2 * time.Minute)
	slices.SortFunc(waits, cmp.Compare)
	require.InDelta(t, 80*time.Millisecond+repeatDelay, waits[len(waits)*995/1000], float64(time.Millisecond))
	require.InDelta(t, 80*time.Millisecond, p.ends[0].RoundTrip(), float64(time.Millisecond))
	require.Less(t, p.wires[0].sent, 4*len(waits))
}

func TestASilentPeerIsProbedEverMoreSlowly(t *testing.T) {
	p := newPair(t, wan(100, 0))
	p.flood(time.Second)
	w := p.wires[0]
	w.loss = 1
	p.run(5 * time.Second)
	w.sent = 0
	p.run(time.Minute)
	require.InDelta(t, 150, w.sent, 2)
	w.loss = 0
	require.Greater(t, p.flood(3*time.Second), 20.0)
}

// A stopped daemon passes on its desktop's last answer when it wakes, by which time that desktop may be gone.
func TestALateAnswerDoesNotSlowTheProbes(t *testing.T) {
	for late, least := range map[time.Duration]int{900 * time.Millisecond: 12, 5 * time.Second: 12} {
		p := newPair(t, wan(100, 0))
		out, back := p.wires[0], p.wires[1]
		p.ends[0].Ping()
		p.run(time.Second)
		back.delay += late
		p.ends[0].Write(nil, []byte("answered late"))
		p.run(out.delay + 10*time.Millisecond)
		out.loss = 1
		p.run(late + time.Second)
		require.Zero(t, p.ends[0].Unacked())
		out.sent = 0
		p.ends[0].Write(nil, []byte("never answered"))
		p.run(3*time.Second + time.Millisecond)
		require.Greater(t, out.sent, least, "after an answer that was %v late", late)
	}
}

func TestARefusedRecordIsOfferedAgain(t *testing.T) {
	p := newPair(t, wan(100, 0))
	var taken []string
	ready := false
	p.take[1] = func(record []byte) bool {
		if ready {
			taken = append(taken, string(record))
		}
		return ready
	}
	p.ends[0].Write([]byte("fir"), []byte("st"))
	p.ends[0].Write(nil, []byte("second"))
	p.run(time.Second)
	require.Positive(t, p.ends[0].Unacked())
	ready = true
	p.run(time.Second)
	require.Equal(t, []string{"first", "second"}, taken)
	require.Zero(t, p.ends[0].Unacked())
}

func TestTheLargestPacketsFitAndComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.Uint64Range(0, maxNumber)
		p := Packet{
			Stamp: clock.Time(number.Draw(t, "stamp")), Echo: clock.Time(number.Draw(t, "echo")), Held: time.Duration(number.Draw(t, "held")),
			Acked: number.Draw(t, "acked"), Partial: rapid.Bool().Draw(t, "partial"), Offset: number.Draw(t, "offset"), Data: []byte{},
		}
		count := maxRanges
		if rapid.Bool().Draw(t, "data") {
			count, p.Data = rangesBesideData, append(binary.BigEndian.AppendUint16(nil, MaxRecord), make([]byte, MaxRecord)...)
		}
		for i := range uint64(count) {
			p.Ranges = append(p.Ranges, Range{p.Acked + (2*i+1)*MaxWindow, p.Acked + (2*i+2)*MaxWindow})
		}
		encoded := p.Append(nil)
		require.LessOrEqual(t, len(encoded), MaxPacket)
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.Equal(t, p, decoded)
	})
}

func FuzzDecode(f *testing.F) {
	f.Add((&Packet{Stamp: 9, Acked: 3, Ranges: []Range{{5, 8}}, Data: []byte("\x00\x02hi")}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if p, err := Decode(encoded); err == nil {
			again, err := Decode(p.Append(nil))
			require.NoError(t, err)
			require.Equal(t, p, again)
		}
	})
}

// Whatever a peer says, an end neither panics, spins, nor keeps more than a window.
func TestAPeerThatTalksNonsense(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now, near := clock.Time(time.Hour), rapid.Uint64Range(0, 5000)
		s := New(now, new(State), make([]byte, 4096))
		for range 50 {
			if size := rapid.IntRange(0, MaxRecord).Draw(t, "write"); Size(size) <= s.Room() {
				s.Write(nil, slices.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, size))
			}
			p := Packet{
				Stamp: now, Echo: now - clock.Time(rapid.Int64Range(-1e9, 1e9).Draw(t, "echo")), Held: time.Duration(rapid.Int64Range(0, maxNumber).Draw(t, "held")),
				Acked: s.state.Acked + near.Draw(t, "acked"), Offset: s.state.Taken + near.Draw(t, "offset"), Data: rapid.SliceOfN(rapid.ByteRange(0, 3), 0, maxData).Draw(t, "data"),
			}
			if from := p.Acked + near.Draw(t, "from"); from%2 == 0 {
				p.Ranges = []Range{{from, from + near.Draw(t, "length")}}
			}
			s.Receive(now, p, func([]byte) bool { return true })
			now = now.Add(time.Duration(rapid.Int64Range(0, 1e9).Draw(t, "wait")))
			for sent := 0; ; sent++ {
				if _, ok := s.Send(now); !ok {
					break
				}
				require.Less(t, sent, 1000)
			}
			require.Greater(t, s.Deadline(), now)
			require.GreaterOrEqual(t, s.Room(), 0)
			for _, r := range s.in.runs {
				require.LessOrEqual(t, r.to(), s.state.Taken+MaxWindow)
			}
		}
	})
}
