package node

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
)

// start is one daemon's life, as far as its witness goes.
func start(t *testing.T, data, run string, admitted bool) *witness {
	w, err := openWitness(data, run)
	require.NoError(t, err)
	defer w.close()
	require.NotZero(t, w.incarnation)
	if admitted {
		require.NoError(t, w.attest(vfs.OS))
	}
	return w
}

func TestARestartedDaemonKeepsItsIncarnation(t *testing.T) {
	data, run := t.TempDir(), t.TempDir()
	first := start(t, data, run, true)
	require.False(t, first.intact)
	for _, admitted := range []bool{false, true, true} {
		next := start(t, data, run, admitted)
		require.True(t, next.intact)
		require.Equal(t, first.incarnation, next.incarnation)
	}
}

func TestAnyDoubtMakesANewIncarnation(t *testing.T) {
	for name, change := range map[string]func(t *testing.T, data, run string){
		"the machine rebooted": func(t *testing.T, _, run string) { require.NoError(t, os.RemoveAll(run)) },
		"the disk is empty":    func(t *testing.T, data, _ string) { require.NoError(t, os.RemoveAll(data)) },
		"the folder was restored from a copy": func(t *testing.T, data, _ string) {
			backup := t.TempDir()
			require.NoError(t, os.CopyFS(backup, os.DirFS(data)))
			const timestampGrain = 20 * time.Millisecond
			info, err := os.Stat(data)
			require.NoError(t, err)
			require.Eventually(t, func() bool { return time.Since(info.ModTime()) > timestampGrain }, time.Minute, time.Millisecond)
			require.NoError(t, os.RemoveAll(data))
			require.NoError(t, os.CopyFS(data, os.DirFS(backup)))
		},
		"the witness is of an earlier incarnation": func(t *testing.T, data, run string) {
			old, err := os.ReadFile(filepath.Join(data, "witness"))
			require.NoError(t, err)
			require.NoError(t, os.RemoveAll(run))
			start(t, data, run, true)
			require.NoError(t, os.WriteFile(filepath.Join(data, "witness"), old, 0o600))
		},
		"a daemon ran on another disk, and was never admitted": func(t *testing.T, _, run string) { start(t, t.TempDir(), run, false) },
	} {
		t.Run(name, func(t *testing.T) {
			data, run := t.TempDir(), t.TempDir()
			before := start(t, data, run, true)
			change(t, data, run)
			for range 2 { // until one is admitted
				after := start(t, data, run, false)
				require.False(t, after.intact)
				require.NotEqual(t, before.incarnation, after.incarnation)
				before = after
			}
		})
	}
}

func TestAFolderTakesOneDaemon(t *testing.T) {
	data, run := t.TempDir(), t.TempDir()
	first, err := openWitness(data, run)
	require.NoError(t, err)
	require.NoError(t, first.attest(vfs.OS))
	_, err = openWitness(data, run)
	require.ErrorContains(t, err, "another daemon")
	first.close()
	require.True(t, start(t, data, run, false).intact, "the refused daemon changed nothing")
}

func TestADaemonNoticesThatItsFolderIsReplaced(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	w, err := openWitness(data, t.TempDir())
	require.NoError(t, err)
	defer w.close()
	require.NoError(t, w.check())
	require.NoError(t, os.Rename(data, data+".old"))
	require.ErrorIs(t, w.check(), errFolderReplaced)
	require.NoError(t, os.Mkdir(data, 0o700))
	require.ErrorIs(t, w.check(), errFolderReplaced)
}

func TestAfterARunFolderIsEmptiedOneDaemonWaitsOutALeaseAndKeepsItsIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, run := t.TempDir(), t.TempDir()
		w := start(t, data, run, true)
		require.NoError(t, os.Remove(filepath.Join(run, "witness")))
		require.NoError(t, w.renew())
		for _, waits := range []bool{true, false} {
			next, began := start(t, data, run, true), time.Now()
			require.True(t, next.intact)
			require.NoError(t, next.outwaitLostGuests(t.Context()))
			require.Equal(t, waits, time.Since(began) > consensus.Lease)
		}
	})
}

func TestAMachineThatIsLoadedFromASnapshotBeginsANewIncarnation(t *testing.T) {
	var loads uint64
	device := generations
	t.Cleanup(func() { generations = device })
	generations = func() (func() uint64, error) { return func() uint64 { return loads }, nil }

	data, run := t.TempDir(), t.TempDir()
	first := start(t, data, run, true)
	require.False(t, first.putBack())
	loads++
	require.True(t, first.putBack())
	second := start(t, data, run, true)
	require.NotEqual(t, first.incarnation, second.incarnation)
	require.False(t, second.putBack())

	require.NoError(t, os.Remove(filepath.Join(run, "generation")), "as a release that writes none leaves it")
	require.Equal(t, second.incarnation, start(t, data, run, true).incarnation)
}
