package consensus

import (
	"archive/zip"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var pinReplays = flag.Bool("pin-replays", false, "write the hashes of archives that have none yet")

// Each archive has ledgers that a release wrote, each at SITE/NODE/ledger. Beside it are the hashes of what they replay to.
var ledgerArchives = []string{"testdata/*.zip", "../../lab/e2e/testdata/*/*.zip"}

// Nodes of two releases follow one log, and a restarted node replays what an earlier release stored.
// So a failure here is never mended by a new hash: the changed rule must depend on the ledger's version.
func TestEveryStoredLedgerReplaysToItsPinnedStates(t *testing.T) {
	for _, pattern := range ledgerArchives {
		archives, err := filepath.Glob(pattern)
		require.NoError(t, err)
		require.NotEmpty(t, archives)
		for _, archive := range archives {
			t.Run(strings.TrimLeft(archive, "./"), func(t *testing.T) {
				t.Parallel()
				got, pins := replayArchive(t, archive), strings.TrimSuffix(archive, ".zip")+".replay"
				if *pinReplays {
					if _, err := os.Stat(pins); os.IsNotExist(err) {
						require.NoError(t, os.WriteFile(pins, []byte(got), 0o644))
					}
				}
				want, err := os.ReadFile(pins)
				require.NoError(t, err)
				require.Equal(t, string(want), got)
			})
		}
	}
}

// replayArchive returns a line for each of an archive's ledgers.
func replayArchive(t *testing.T, file string) string {
	archive, err := zip.OpenReader(file)
	require.NoError(t, err)
	defer archive.Close()
	ledgers, err := fs.Glob(archive, "*/*/ledger")
	require.NoError(t, err)
	require.NotEmpty(t, ledgers)
	var lines strings.Builder
	for _, name := range ledgers {
		content, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		stored := filepath.Join(t.TempDir(), "ledger")
		require.NoError(t, os.WriteFile(stored, content, 0o600))
		open, log, err := readLog(vfs.OS, stored)
		require.NoError(t, err)
		require.NoError(t, open.Close())
		fmt.Fprintf(&lines, "%x  %s\n", replay(t, cluster.Node(path.Dir(name)), log), name)
	}
	return lines.String()
}

// replay returns a hash of the state after the snapshot and after each entry, since a later entry can hide a difference.
func replay(t *testing.T, node cluster.Node, log *logImage) []byte {
	l := ledger.New(ledger.Config{Self: cluster.Member{Node: node}, Changed: func([]string) {}})
	unpacker, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer unpacker.Close()
	states := sha256.New()
	add := func() {
		state, err := unpacker.DecodeAll(l.Snapshot()()[1:], nil) // the compressor's output may change with its library
		require.NoError(t, err)
		states.Write(state)
	}
	require.NoError(t, l.Restore(log.snapshot.GetData()))
	add()
	for _, e := range log.entries {
		if confChange(e) == nil && len(e.GetData()) > 0 {
			require.NoError(t, l.Apply(e.GetIndex(), e.GetTerm(), e.GetData()))
			add()
		}
	}
	return states.Sum(nil)
}
