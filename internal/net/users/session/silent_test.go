package session

import (
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestASilentClientKeepsItsConnectionsInAFullDesktop(t *testing.T) {
	r := newRig(t, 1, mib)
	sleeper, awake, late := r.client(), r.client(), r.client()
	asleep := r.mustDial(sleeper, "echo")
	r.mustDial(awake, "echo")
	r.dead[sleeper] = true
	r.run(Timeout / 10)
	_, err := r.dial(late, "echo")
	require.Equal(t, ErrFull, err)
	r.dead[sleeper] = false
	r.run(3 * time.Second)
	_, err = asleep.Write([]byte("still here"))
	require.NoError(t, err)
}

func TestASilentClientWithNoConnectionMakesWayUnnoticed(t *testing.T) {
	r := newRig(t, 1, mib)
	sleeper, awake, late := r.client(), r.client(), r.client()
	r.mustDial(sleeper, "echo").Close()
	r.mustDial(awake, "echo")
	r.run(time.Second)
	r.dead[sleeper] = true
	r.run(evictAfter + 2*time.Second)
	r.mustDial(late, "echo")
	r.desktop.Receive(r.now, nil, late.Farewell())
	r.dead[sleeper], r.dead[late] = false, true
	r.mustDial(sleeper, "echo")
}

func TestAConnectionTakesTheRoomThatItDidInTheReleaseBefore(t *testing.T) {
	require.EqualValues(t, 96, unsafe.Sizeof(connState{}))
}

func TestAWatchedClientIsSilentOnlyInAnOutage(t *testing.T) {
	r := newRig(t, 1, mib)
	r.delay, r.loss = 80*time.Millisecond, 0.02
	client := r.client()
	r.mustDial(client, "echo")
	longest := func(watched time.Duration) (silence time.Duration) {
		for range watched / (2 * time.Millisecond) {
			for c := range r.desktop.Conns(0) {
				silence = max(silence, c.Silence())
			}
			r.step(2 * time.Millisecond)
		}
		return silence
	}
	require.Less(t, longest(10*time.Second), 2*r.delay+3*probeEvery)
	r.dead[client] = true
	require.Greater(t, longest(time.Second), time.Second-2*r.delay)
}

func TestTheClientsOfADeadMachineKeepNobodyOut(t *testing.T) {
	r := newRig(t, 1, mib)
	for range 2 {
		client := r.client()
		r.mustDial(client, "echo")
		r.dead[client] = true
	}
	r.run(Timeout / 5)
	_, err := r.dial(r.client(), "echo")
	openbug.Shows(t, "full-desktop-drops-silent-client", func(t openbug.T) { require.NoError(t, err) })
}

func TestADesktopThatSendsButHearsNothingHasNotAnswered(t *testing.T) {
	r := newRig(t, 1, mib)
	c := r.client()
	p := r.mustDial(c, "echo")
	r.run(5 * time.Second)
	require.Less(t, r.now.Sub(c.Answered()), 2*keepAlive)

	_, err := p.Write([]byte("which it echoes until that is acknowledged"))
	require.NoError(t, err)
	r.step(time.Millisecond)
	r.step(time.Millisecond)
	for range 1000 {
		r.flying = slices.DeleteFunc(r.flying, func(d datagram) bool { return !d.outward })
		r.step(10 * time.Millisecond)
	}
	require.Less(t, r.now.Sub(c.Heard()), 3*time.Second)
	require.Greater(t, r.now.Sub(c.Answered()), 8*time.Second)
	r.run(5 * time.Second)
	require.Less(t, r.now.Sub(c.Answered()), 2*keepAlive)
}
