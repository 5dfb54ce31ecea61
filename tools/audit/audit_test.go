//go:build external

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/prebuilt"
	"github.com/driftdesk/driftdesk/tools/audit/check"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func product(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "driftdesk")
	require.NoError(t, prebuilt.Write(binary, "audited", func(path string) error {
		build := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", path, "../../cmd/driftdesk")
		build.Stderr = t.Output()
		return build.Run()
	}))
	return binary
}

// CI runs this first, and the audit then copies what it has built: see package prebuilt.
func TestAllThatOtherTestsRunBuilds(t *testing.T) {
	require.NoError(t, exec.CommandContext(t.Context(), product(t), "--help").Run())
}

// audited plays a plan, and returns its record once no promise is found broken.
func audited(t *testing.T, p plan) *history.History {
	p.binary, p.dir = product(t), t.TempDir()
	t.Cleanup(func() {
		if t.Failed() { // the flag -artifacts then keeps the record and the logs
			assert.NoError(t, os.CopyFS(t.ArtifactDir(), os.DirFS(p.dir)))
		}
	})
	require.NoError(t, p.audit(t.Context(), t.Output()))

	h, err := history.Read(p.record())
	require.NoError(t, err)
	return h
}

func TestThePromisesHoldUnderRandomFaults(t *testing.T) {
	h := audited(t, plan{seed: 1, single: 150 * time.Second})
	assert.True(t, slices.ContainsFunc(h.Faults, func(f history.Fault) bool { return f.Kind == history.Starve }), "the run starved no node")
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

func TestASiteWorksOnThroughALongCut(t *testing.T) {
	const length = 5 * time.Minute
	h := audited(t, plan{seed: 1, longCut: length})
	require.Len(t, h.Faults, 2)
	cut, kill := h.Faults[0], h.Faults[1]
	assert.Equal(t, []history.Kind{history.LongCut, history.Kill}, []history.Kind{cut.Kind, kill.Kind})
	assert.Greater(t, cut.Length(), length)
	assert.Less(t, kill.From, cut.From+length/2)
	counts := check.Judge(h).Counts
	for _, what := range []string{"disk reads", "disk writes", "replies from kv", "replies from echo", "notes that survived a reboot"} {
		assert.Positive(t, counts[what], "the run never got to check this: %s", what)
	}
}
