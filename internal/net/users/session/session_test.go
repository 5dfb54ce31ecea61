package session

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const mib = 1 << 20

// A talk is a connection to the echo service, and what is yet to come back on it.
type talk struct {
	pipe    *Pipe
	awaited []byte
	boot    cluster.Epoch // when it was dialed
	err     error
}

func (k *talk) read(t require.TestingT) {
	var data []byte
	data, k.err = available(k.pipe)
	if !bytes.HasPrefix(k.awaited, data) {
		require.FailNow(t, "bytes came back that were not sent, or not in that order")
	}
	k.awaited = k.awaited[len(data):]
}

func TestEveryByteArrivesOnceAndInOrderWhateverHappens(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, rapid.Uint64().Draw(t, "seed"), rapid.SampledFrom([]int64{2 * mib, 8 * mib}).Draw(t, "memory"))
		r.loss, r.repeats = rapid.Float64Range(0, 0.3).Draw(t, "loss"), rapid.Float64Range(0, 0.3).Draw(t, "repeats")
		r.delay, r.jitter = time.Duration(rapid.Int64Range(0, 4e7).Draw(t, "delay")), time.Duration(rapid.Int64Range(0, 5e7).Draw(t, "jitter"))
		r.client()
		r.client()
		content := rand.NewChaCha8([32]byte{})
		var talks []*talk
		dial := func(t *rapid.T) {
			if len(talks) < 6 {
				talks = append(talks, &talk{pipe: rapid.SampledFrom(r.clients).Draw(t, "client").Dial("echo", func() {}), boot: r.boot})
			}
		}
		pick := func(t *rapid.T) *talk { return talks[rapid.IntRange(0, len(talks)-1).Draw(t, "talk")] }
		write := func(t *rapid.T) {
			k, data := pick(t), make([]byte, rapid.OneOf(rapid.IntRange(1, 50), rapid.IntRange(1000, pipeOutput)).Draw(t, "size"))
			if accepted, _ := k.pipe.Accepted(); accepted {
				_, _ = content.Read(data)
				n, _ := k.pipe.Write(data) // an error shows when it is read
				k.awaited = append(k.awaited, data[:n]...)
			}
		}
		wait := func(t *rapid.T) {
			for range rapid.IntRange(1, 60).Draw(t, "steps") {
				r.step(3 * time.Millisecond)
			}
		}
		dial(t)
		r.run(time.Second)
		t.Repeat(map[string]func(*rapid.T){
			"dial": dial, "write": write, "wait": wait,
			"write and wait": func(t *rapid.T) { write(t); wait(t) },
			"read":           func(t *rapid.T) { pick(t).read(t) },
			"reroute":        func(t *rapid.T) { r.reroute(rapid.IntRange(0, 1).Draw(t, "client")) },
			"replay":         func(*rapid.T) { r.replay(50) },
			"move": func(t *rapid.T) {
				source := r.desktop
				source.paused = true
				wait(t)
				r.move()
				r.desktop.inbox = source.inbox[:rapid.IntRange(0, len(source.inbox)).Draw(t, "copied")]
			},
			"abandon an attempt": func(t *rapid.T) {
				pausePoint := bytes.Clone(r.desktop.memory)
				r.desktop.paused = true
				wait(t)
				require.True(t, bytes.Equal(pausePoint, r.desktop.memory))
				r.desktop.paused = false
			},
			"reboot": func(t *rapid.T) {
				if rapid.IntRange(0, 5).Draw(t, "rarely") == 5 {
					r.reboot()
				}
			},
		})
		for _, k := range talks {
			r.until("an answer to a dial", func() bool { ok, err := k.pipe.Accepted(); return ok || err != nil })
			k.pipe.CloseWrite()
			r.until("the end of a connection", func() bool { k.read(t); return k.err != nil })
			// Replays, which a gateway would stop, can take every place for a while with sessions that nobody uses.
			refused := errors.Is(k.err, ErrFull) && !k.pipe.accepted
			if !refused && (k.boot == r.boot || !errors.Is(k.err, ErrRebooted)) {
				require.Equal(t, io.EOF, k.err)
				require.Empty(t, k.awaited)
			}
		}
		require.Zero(t, r.desktop.open)
	})
}

func TestAStaleEpochIsNotHeard(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	p := r.mustDial(r.client(), "echo")
	stale := r.desktop
	r.move()
	r.run(time.Second)

	// The source wakes at its pause point, and is the only one to get the input.
	r.zombies, r.desktop.paused = []*process{stale}, true
	r.write(p, []byte("hello"))
	r.run(time.Second)
	require.Positive(t, stale.peers[0].stream.Unacked(), "it has answered")
	require.Zero(t, p.input.Len())
	require.False(t, r.clients[0].Flushed())

	r.desktop.paused = false
	p.CloseWrite()
	all, err := r.drain(p)
	require.Equal(t, "hello", string(all))
	require.Equal(t, io.EOF, err)
}

func TestWhatCameEarlyIsSentAgainAtOnceAfterAMove(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed, 2*mib)
		r.delay = 40 * time.Millisecond
		p := r.mustDial(r.client(), "count")
		r.run(500 * time.Millisecond)
		r.flying = nil
		r.write(p, make([]byte, turn))
		r.step(0)
		r.flying = r.flying[1:]
		r.run(2*r.delay + time.Millisecond) // the desktop reports the rest, which it holds outside its memory
		require.Zero(t, r.total)
		r.move()
		r.run(5 * r.delay)
		require.Equal(t, turn, r.total)
		require.InDelta(t, 2*r.delay, r.desktop.peers[0].stream.RoundTrip(), float64(r.delay/4))
	}
}

func TestADesktopSpeaksFirstEvenIfItsLastReplyIsAcknowledgedInTheFreeze(t *testing.T) {
	r := newRig(t, 1, 64<<20)
	c := r.client()
	p := r.mustDial(c, "echo")
	r.run(100 * time.Millisecond)
	r.write(p, []byte("x"))
	for p.input.Len() == 0 {
		r.step(100 * time.Microsecond)
	}
	old := r.desktop
	old.paused = true
	r.run(50 * time.Millisecond)
	require.NotEmpty(t, old.inbox, "the acknowledgement waits at both hosts")
	r.move()
	r.desktop.inbox, r.flying = old.inbox, nil
	r.run(200 * time.Millisecond)
	require.Equal(t, r.epoch, c.Epoch(), "the client has not heard from the new host")
}

func TestAdviceSlowsEitherEnd(t *testing.T) {
	for _, toClient := range []bool{true, false} {
		r := newRig(t, 1, 2*mib)
		c := r.client()
		p := r.mustDial(c, "echo")
		if advice := Advise(c.header.append(nil), 10_000); toClient {
			c.Receive(r.now, advice)
		} else {
			r.desktop.Receive(r.now, nil, advice)
		}
		r.write(p, make([]byte, 2*turn))
		r.run(time.Second / 2)
		require.Less(t, p.input.Len(), turn+turn/2)
		r.until("the rest", func() bool { return p.input.Len() == 2*turn })
	}
}

func TestReplaysNeverRepeatInput(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	c := r.client()
	r.write(r.mustDial(c, "count"), make([]byte, 100))
	r.run(time.Second)
	r.dead[c] = true
	for _, lose := range []func(){func() { r.run(Timeout + time.Second) }, r.move, r.reboot} {
		lose()
		r.flying = append(r.flying, r.history...)
		r.run(time.Second)
		require.Equal(t, 100, r.total)
	}
}

func TestAfterARebootConnectionsFailAndDialsGoThrough(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	c := r.client()
	old := r.mustDial(c, "echo")
	r.write(old, []byte("last words"))
	r.run(time.Second)
	r.reboot()
	r.mustDial(c, "echo")
	all, err := r.drain(old)
	require.Equal(t, "last words", string(all))
	require.Equal(t, ErrRebooted, err)
	_, err = old.Write([]byte("x"))
	require.Equal(t, ErrRebooted, err)
}

func TestARebootIsCountedEvenWithNoSessionOpenOnTheBootBefore(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	c := r.client()
	r.mustDial(c, "echo")
	r.reboot()
	r.until("the first reboot", func() bool { return c.Reboots() == 1 })
	require.Zero(t, c.header.serial)
	r.reboot()
	r.mustDial(c, "echo")
	require.Equal(t, 2, c.Reboots())
}

func TestClosing(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	c := r.client()
	freed := func() bool { return r.desktop.open == 0 && len(c.pipes) == 0 }

	p := r.mustDial(c, "count")
	r.write(p, make([]byte, 200_000))
	p.Close()
	_, err := p.Read(make([]byte, 1))
	require.Equal(t, net.ErrClosed, err)
	r.until("a close", freed)
	require.Equal(t, 200_000, r.total, "what was written before a close arrives")

	p = r.mustDial(c, "echo")
	r.write(p, make([]byte, pipeInput+pipeOutput)) // and never read, so that the service is stuck
	p.Close()
	r.until("a close with output unread", freed)

	p = r.mustDial(c, "stuck")
	r.write(p, []byte("unwanted"))
	p.Close()
	r.until("a close with input unconsumed", freed)

	p = r.mustDial(c, "stuck")
	for conn := range r.desktop.Conns(2) {
		conn.Write([]byte("bye"))
		conn.Close()
	}
	all, err := r.drain(p)
	require.Equal(t, "bye", string(all))
	require.Equal(t, io.EOF, err)
	_, err = p.Write([]byte("x"))
	require.Equal(t, syscall.EPIPE, err)
	require.True(t, freed())

	c.Dial("echo", func() {}).Close()
	r.until("a close before the answer", freed)

	r.mustDial(c, "echo")
	r.post(0, c.Farewell(), false)
	r.dead[c] = true
	r.run(100 * time.Millisecond)
	require.Zero(t, r.desktop.open)
}

func TestAStuckConnectionHoldsUpNoOther(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	c := r.client()
	stuck, other := r.mustDial(c, "stuck"), r.mustDial(c, "echo")
	r.write(stuck, make([]byte, pipeOutput+narrowSize))
	r.write(other, []byte("through"))
	other.CloseWrite()
	all, _ := r.drain(other)
	require.Equal(t, "through", string(all))
	n, err := stuck.Write([]byte("x"))
	require.NoError(t, err)
	require.Zero(t, n)
}

func TestDeadClientsMakeWay(t *testing.T) {
	r := newRig(t, 1, mib)
	sleeper, awake, late := r.client(), r.client(), r.client()
	asleep := r.mustDial(sleeper, "echo")
	r.mustDial(awake, "echo")
	_, err := r.dial(late, "echo")
	require.Equal(t, ErrFull, err)

	r.dead[sleeper] = true
	r.desktop.Receive(r.now, nil, FarewellOf(sleeper.ID()))
	r.run(time.Second)
	r.mustDial(late, "echo")
	require.Equal(t, 2, r.desktop.open)
	r.dead[sleeper] = false
	_, err = r.drain(asleep)
	require.Equal(t, ErrForgotten, err)

	r.dead[sleeper], r.dead[late] = true, true
	for range 3 { // the time adds up across moves
		require.Equal(t, 2, r.desktop.open)
		r.move()
		for range 5 {
			r.run(Timeout / 14)
		}
	}
	require.Equal(t, 1, r.desktop.open)
}

func TestADeadClientsConnectionsMakeWay(t *testing.T) {
	r := newRig(t, 1, 2*mib)
	crashed, restarted := r.client(), r.client()
	for range r.plan.conns {
		r.mustDial(crashed, "echo")
	}
	r.dead[crashed] = true
	_, err := r.dial(restarted, "echo")
	require.Equal(t, ErrFull, err)
	r.desktop.Receive(r.now, nil, FarewellOf(crashed.ID()))
	r.mustDial(restarted, "echo")
	require.Equal(t, 1, r.desktop.open)
}

func TestAThousandConnectionsMoveOnFewPages(t *testing.T) {
	r := newRig(t, 1, 256*mib)
	c := r.client()
	pipes := make([]*Pipe, maxConns)
	for i := range pipes {
		pipes[i] = c.Dial("echo", func() {})
	}
	_, err := r.dial(c, "echo")
	require.Equal(t, ErrFull, err)
	before := bytes.Clone(r.desktop.memory)
	for round := range byte(3) {
		for _, p := range pipes[:50] {
			r.write(p, []byte{round})
		}
		r.step(time.Millisecond)
		r.move()
		r.run(time.Second)
	}
	for _, p := range pipes[:50] {
		require.Equal(t, []byte{0, 1, 2}, p.input.Bytes())
	}
	dirty := 0
	for i := range len(before) / page.Size {
		if !bytes.Equal(page.At(before, i), page.At(r.desktop.memory, i)) {
			dirty++
		}
	}
	require.LessOrEqual(t, dirty, 50+4)
}

func TestAPlanTakesAtMostAThird(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memory := rapid.Int64Range(16, 1<<22).Draw(t, "pages") * page.Size
		require.LessOrEqual(t, int64(NewPlan(memory).Size()), memory/3)
	})
}

// FuzzEnds gives both ends of a live session the same bytes, as a packet and as a frame. Another session must not suffer.
func FuzzEnds(f *testing.F) {
	f.Add([]byte{byte(dataFrame), 1, 0, 'h', 'i'})
	f.Add([]byte{byte(creditFrame), 1, 0xff, 0xff, 0xff, 0x7f})
	f.Add([]byte{byte(openFrame), 1, 9, 'e', 'c', 'h', 'o'})
	f.Add(new(stream.Packet).Append(header{session: 7}.append(nil)))
	f.Add(Label{Session: 7}.Packet())
	f.Fuzz(func(t *testing.T, data []byte) {
		r := newRig(t, 1, 2*mib)
		c := r.client()
		r.mustDial(c, "echo")
		bystander := r.mustDial(r.client(), "echo")
		data = data[:min(len(data), stream.MaxRecord)]
		for _, packet := range [][]byte{data, append(c.header.append(nil), data...)} {
			r.desktop.Receive(r.now, []byte{0}, packet)
			if l, ok := LabelOf(packet); ok {
				r.desktop.Receive(r.now, nil, l.Packet()) // as from its host
			}
			c.Receive(r.now, packet)
		}
		c.take(data)
		c.stream.Write(nil, data)
		r.write(bystander, []byte("unharmed"))
		bystander.CloseWrite()
		all, _ := r.drain(bystander)
		require.Equal(t, "unharmed", string(all))
	})
}
