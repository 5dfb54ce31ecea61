package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// drip lets the service of that name take some bytes of each connection, and answer.
func (r *rig) drip(most int) (taken []byte) {
	for c := range r.desktop.Conns(uint8(slices.Index(serviceNames, "drip"))) {
		c.TakeSlowly()
		n := min(most, len(c.Input()), c.Room())
		taken = append(taken, c.Input()[:n]...)
		c.Write(c.Input()[:n])
		c.Consume(n)
	}
	return taken
}

func TestASlowServiceGetsAllThatWasWrittenBeforeAClose(t *testing.T) {
	sent := slices.Repeat([]byte("typed "), 3000)
	for name, leaves := range map[string]bool{"of the connection": false, "of the session": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, mib)
			c := r.client()
			p := r.mustDial(c, "drip")
			r.write(p, sent)
			p.Close()
			r.run(time.Second)
			if r.dead[c] = leaves; leaves {
				r.desktop.Receive(r.now, nil, c.Farewell())
			}
			var got []byte
			for range 18 { // which takes longer than Timeout
				r.move()
				got = append(got, r.drip(1000)...)
				r.run(Timeout / 10)
			}
			require.Equal(t, sent, got)
			require.Zero(t, r.desktop.open)
			require.Equal(t, leaves, r.desktop.peers[0] == nil)
		})
	}
}

func TestAPipeIsFlushedOnlyOnceTheDesktopHasItsOutput(t *testing.T) {
	r := newRig(t, 1, mib)
	p := r.mustDial(r.client(), "drip")
	var flushed bool
	var err error
	p.changed = func() { flushed, err = p.Flushed() }
	writeUnheard := func() {
		r.desktop.paused = true
		r.write(p, []byte("typed"))
		r.run(time.Second)
		require.False(t, flushed)
	}
	writeUnheard()
	r.desktop.paused = false
	r.until("it is told of the acknowledgement", func() bool { return flushed })
	writeUnheard()
	r.reboot()
	r.until("it is told of the reboot", func() bool { return err != nil })
	require.ErrorIs(t, err, ErrRebooted)
}

func TestInputThatNobodyTakesIsKeptAndLeavesRoomForOtherServices(t *testing.T) {
	r := newRig(t, 1, mib)
	c := r.client()
	var sent string
	p, err := r.dial(c, "drip")
	for ; err == nil; p, err = r.dial(c, "drip") {
		r.write(p, []byte("unread"))
		p.Close()
		sent += "unread"
	}
	require.ErrorIs(t, err, ErrFull)
	for range 11 {
		r.run(Timeout / 10)
		r.drip(0)
	}
	require.Equal(t, len(sent)/len("unread"), r.desktop.open)
	r.mustDial(c, "echo")
	require.Equal(t, sent, string(r.drip(100)))
	require.Equal(t, 1, r.desktop.open)
}

func TestADismissalDropsTheInputThatWaits(t *testing.T) {
	for name, left := range map[string]bool{"of a live session": false, "of one that has ended": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, 16*mib)
			ann, bob := r.client(), r.client()
			r.write(r.mustDial(ann, "drip"), []byte("ann's"))
			r.write(r.mustDial(bob, "drip"), []byte("bob's"))
			r.run(time.Second)
			r.dead[ann], r.dead[bob] = true, true
			r.desktop.Receive(r.now, nil, bob.Farewell())
			if left {
				r.desktop.Receive(r.now, nil, ann.Farewell())
			}
			r.move()
			r.drip(0)
			r.desktop.Receive(r.now, nil, DismissalOf(ann.ID()))
			require.Equal(t, "bob's", string(r.drip(100)))
			require.Zero(t, r.desktop.open)
		})
	}
}

// leave has a new client with that token write something that nobody reads, and go.
func (r *rig) leave(token byte, input string) {
	c := r.client()
	r.write(r.mustDial(c, "drip"), []byte(input))
	r.desktop.Receive(r.now, nil, Label{c.ID(), [20]byte{token}}.Packet())
	r.run(time.Second)
	r.dead[c] = true
	r.desktop.Receive(r.now, nil, c.Farewell())
}

func TestClientsThatHaveLeftMakeWayAndLoseNoInput(t *testing.T) {
	r := newRig(t, 1, 16*mib)
	for range r.plan.sessions - 1 {
		r.leave(1, "a")
		r.leave(2, "b")
		r.move()
	}
	r.shown = nil
	r.run(evictAfter)
	r.mustDial(r.client(), "echo")
	for _, l := range r.shown {
		if l.Token[0] == 1 {
			r.desktop.Receive(r.now, nil, DismissalOf(l.Session))
		}
	}
	require.Equal(t, strings.Repeat("b", r.plan.sessions-1), string(r.drip(1)), "all of one token's, and none of the other's")
	require.Equal(t, 1, r.desktop.open)
}

func TestANewcomerIsRefusedRatherThanInputDropped(t *testing.T) {
	r := newRig(t, 1, 16*mib)
	for token := range byte(r.plan.sessions) {
		r.leave(token, "x")
	}
	r.run(evictAfter)
	_, err := r.dial(r.client(), "echo")
	require.ErrorIs(t, err, ErrFull)
	require.Len(t, r.drip(1), r.plan.sessions)
	r.mustDial(r.client(), "echo")
}

func TestADesktopShowsEachNewHostTheLabelsThatAHostGaveIt(t *testing.T) {
	r := newRig(t, 1, 16*mib)
	ann := r.client()
	r.write(r.mustDial(ann, "drip"), []byte("ann's"))
	r.run(time.Second)
	given := Label{ann.ID(), [20]byte{1}}
	r.desktop.Receive(r.now, nil, given.Packet())
	r.desktop.Receive(r.now, []byte{0}, Label{ann.ID(), [20]byte{2}}.Packet()) // a client's own word
	r.dead[ann] = true
	r.drip(0)
	r.desktop.Receive(r.now, nil, ann.Farewell())
	r.move()
	r.shown = nil
	r.run(3 * showEvery)
	require.Greater(t, len(r.shown), 1, "a daemon that restarts needs it again")
	require.Equal(t, []Label{given}, slices.Compact(r.shown))

	require.Equal(t, "ann's", string(r.drip(100)))
	r.shown = nil
	r.run(time.Second)
	r.mustDial(r.client(), "drip")
	r.run(3 * showEvery)
	require.Empty(t, r.shown, "the next session in that place has no label")
}
