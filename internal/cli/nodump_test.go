package cli

import (
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every process of a node, and QEMU by way of one, begins with Run.
func TestNoCommandOrChildOfOneDumpsItsMemory(t *testing.T) {
	require.Zero(t, Run(t.Context(), []string{"--version"}, io.Discard, io.Discard))
	child, err := exec.CommandContext(t.Context(), "cat", "/proc/self/coredump_filter", "/proc/self/limits").Output()
	require.NoError(t, err)
	require.Regexp(t, `(?s)^0+\n.*Max core file size +[01] +[01] `, string(child))
}
