package qemu

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
)

func idleUEFI(t *testing.T) (*uefi, *users) {
	tpm, err := firmware.NewTPMFile(filepath.Join(t.TempDir(), tpmFile))
	require.NoError(t, err)
	t.Cleanup(func() { tpm.Close() })
	u := &uefi{tpm: tpm, store: firmware.Store{Disk: nbdtest.NewDisk(firmware.AreaBytes), Template: make([]byte, 8)}}
	return u, &users{outbox: &firmware.Outbox{Store: &u.store}}
}

func TestATPMsAnswerInAStopHoldsTheGuestsFramesUntilItIsStored(t *testing.T) {
	u, out := idleUEFI(t)
	var passed string
	frame := func(text string) bool { return out.withhold([]byte(text), func(f []byte) { passed += string(f) }) }
	require.NoError(t, u.execute(func() error { return u.tpm.Put([]byte("a key")) }))
	require.False(t, frame("of the first"))

	u.halt()
	require.NoError(t, u.execute(func() error { return u.tpm.Put([]byte("two keys")) }))
	u.resume()
	require.True(t, frame("of the second"))
	out.outbox.Release()
	require.Empty(t, passed)
	require.NoError(t, u.sync())
	out.outbox.Release()
	require.Equal(t, "of the second", passed)
}

func TestAFlashThatHasOnlyArrivedHoldsNothingBack(t *testing.T) {
	u, out := idleUEFI(t)
	require.NoError(t, u.WriteAt(t.Context(), make([]byte, u.Size()), 0))
	require.False(t, out.outbox.Holds())
	require.False(t, u.working())
	require.NoError(t, u.WriteAt(t.Context(), []byte{1}, 0))
	require.True(t, out.outbox.Holds())
	require.True(t, u.working())
	require.False(t, u.working())
}
