//go:build external

package main

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/tools/audit/check"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func TestThePromisesHoldUnderRandomFaults(t *testing.T) {
	p := plan{binary: filepath.Join(t.TempDir(), "driftdesk"), dir: t.TempDir(), seed: 1, single: 150 * time.Second}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", p.binary, "../../cmd/driftdesk").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, p.audit(t.Context(), t.Output()))

	h, err := history.Read(p.record())
	require.NoError(t, err)
	counts := check.Judge(h).Counts
	for _, what := range []string{
		"disk reads", "disk writes", "disk writes of many blocks", "freezes compared", "memories compared", "checksums compared",
		"moves, cancelled", "moves into a process that was loaded ahead", "replies from kv", "replies from echo",
		"notes that survived a reboot", "tokens cut off", "delayed orders answered, desktop", "delayed orders answered, image",
		"trips that were as ready as was said", "disk reads by an export",
	} {
		assert.Positive(t, counts[what], "the run never got to check this: %s", what)
	}
}
