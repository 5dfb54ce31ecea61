package session

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A service that writes by the clock, as a screen does, may do so before its connection has had the turn in which it is accepted.
func TestOutputOfOneBootNeverStartsAConnectionToTheNext(t *testing.T) {
	r := newRig(t, 1, 16<<20)
	c := r.client()
	r.mustDial(c, "echo")
	p := c.Dial("echo", func() {})
	r.step(0)
	require.True(t, p.take(frame{kind: dataFrame, data: []byte("half a frame")}))
	r.reboot()
	r.run(5 * time.Second)
	got, err := r.drain(p)
	require.Equal(t, "half a frame", string(got))
	require.ErrorIs(t, err, ErrRebooted)
}

func TestLateAdviceForTheFirstPacketIsNoReboot(t *testing.T) {
	r := newRig(t, 1, 16<<20)
	c := r.client()
	first := c.header
	p := r.mustDial(c, "echo")
	first.epoch = c.Epoch() // which a client that is opening a second session already knows
	c.Receive(r.now, Advise(first.append(nil), 1<<20))
	_, err := available(p)
	require.NoError(t, err)
}

func TestADesktopThatHasForgottenInputEndsItsConnections(t *testing.T) {
	r := newRig(t, 1, 2<<20)
	c := r.client()
	p := r.mustDial(c, "echo")
	pausePoint := bytes.Clone(r.desktop.memory)
	r.move()
	r.write(p, []byte("only the lost site has this"))
	r.run(time.Second)
	r.start(pausePoint)
	r.run(5 * time.Second)
	_, err := r.drain(p)
	require.ErrorIs(t, err, ErrWentBack)
	r.mustDial(c, "echo")
}

func TestADesktopThatResumesInALaterEpochEndsItsConnections(t *testing.T) {
	r := newRig(t, 1, 2<<20)
	c := r.client()
	p, paused := r.mustDial(c, "echo"), r.desktop
	r.move()
	r.run(time.Second) // in which the client sends nothing, so that only the desktop can tell
	r.desktop, r.epoch = paused, r.epoch+1
	paused.Resume(r.epoch)
	r.write(p, []byte("more"))
	r.run(5 * time.Second)
	_, err := r.drain(p)
	require.ErrorIs(t, err, ErrRebooted)
	r.mustDial(c, "echo")
	require.Equal(t, 1, c.Reboots())
}
