package firmware

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPacketWaitsOnlyForWhatWasConfirmedBeforeIt(t *testing.T) {
	disk := &fakeDisk{data: make([]byte, AreaBytes), left: 100}
	s := &Store{Disk: disk, Template: []byte{0}}
	o, sent := &Outbox{Store: s}, ""
	send := func(packet string) { o.Add(func() { sent += packet }) }
	set := func(value byte) { s.Write([]byte{value}, 0); s.Confirm() }

	s.NoteTPM([]byte("a command that has no answer yet"))
	require.False(t, o.Holds())
	set(1)
	require.True(t, o.Holds())
	send("a")
	send("b")
	disk.left = 0
	require.ErrorIs(t, s.Sync(t.Context()), errCut)
	o.Release()
	require.Empty(t, sent)

	disk.left = 100
	require.NoError(t, s.Sync(t.Context()))
	require.True(t, o.Holds(), "or it would overtake the others")
	set(2)
	send("c")
	o.Release()
	require.Equal(t, "ab", sent)

	o.Drop()
	require.NoError(t, s.Sync(t.Context()))
	o.Release()
	require.Equal(t, "ab", sent)
	require.False(t, o.Holds())
}
