package session

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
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
