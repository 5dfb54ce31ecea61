package session

import (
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
	_, _ = r.dial(late, "echo") // which may be refused
	r.dead[sleeper] = false
	r.run(3 * time.Second)
	openbug.Shows(t, "full-desktop-drops-silent-client", func(t openbug.T) {
		_, err := asleep.Write([]byte("still here"))
		require.NoError(t, err)
	})
}

func TestAConnectionTakesTheRoomThatItDidInTheReleaseBefore(t *testing.T) {
	require.EqualValues(t, 96, unsafe.Sizeof(connState{}))
}
