package lab

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

func TestAMissedWriteInANodesLogBreaksAPromise(t *testing.T) {
	path, line := filepath.Join(t.TempDir(), "a-1.log"), "WARN "+send.MissedWrite+" desktop=ann"
	require.NoError(t, os.WriteFile(path, []byte("INFO started\n"+line+"\nINFO moved\n"), 0o600))
	r := new(run)
	require.NoError(t, r.noteMissedWrites(path))
	require.Equal(t, []report.Violation{{Promise: check.SameState, Detail: "a-1.log has: " + line}}, r.violations)
}
