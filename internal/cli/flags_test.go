package cli

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func TestAnEmptyFlagIsNotTakenForItsDefault(t *testing.T) {
	node := &fakeNode{desktop: alice()}
	fakeCluster(t, node, &fakeNode{})
	for _, line := range []string{
		"desktop delete alice --client=", "site drain harbor --to=", "desktop recover --yes --from=", "desktop create a --image i --guest standin --workload=",
	} {
		assert.Contains(t, invoke(t.Context(), line).stderr, " is empty", line)
	}
	assert.Nil(t, node.request())
}

func TestSixMonthsAreNotTakenForSixMinutes(t *testing.T) {
	node := &fakeNode{desktop: alice()}
	fakeCluster(t, node, &fakeNode{})
	assert.Contains(t, invoke(t.Context(), "desktop delete alice --keep 6m").stderr, "months or minutes")
	assert.Nil(t, node.request())
}

func TestAFileThatEndsInsideASectorIsImportedOnlyAsRaw(t *testing.T) {
	cmd, path := new(cobra.Command), writeFile(t, make([]byte, 300_001))
	open := diskFileFlag(cmd, source.Open)
	_, err := open(path)
	require.ErrorContains(t, err, "truncated")
	require.NoError(t, cmd.Flags().Set("format", "raw"))
	disk, err := open(path)
	require.NoError(t, err)
	require.NoError(t, disk.Close())
}

// Unstructured data that is cut between two sectors is a smaller whole disk, so only its caller can tell.
func TestAFileIsImportedOnlyIfItHasTheHashThatIsGiven(t *testing.T) {
	whole := bytes.Repeat([]byte("data"), 1<<19)
	sum := fmt.Sprintf("%X", sha256.Sum256(whole))
	for _, c := range []struct {
		content      []byte
		sum, refusal string
	}{{whole, sum, ""}, {whole[:300<<10], "", ""}, {whole[:300<<10], sum, "cut short"}, {whole, sum[2:], "64 hexadecimal digits"}} {
		cmd := new(cobra.Command)
		cmd.SetContext(t.Context())
		open := diskFileFlag(cmd, source.Open)
		require.NoError(t, cmd.Flags().Set("sha256", c.sum))
		disk, err := open(writeFile(t, c.content))
		if c.refusal != "" {
			require.ErrorContains(t, err, c.refusal)
			continue
		}
		require.NoError(t, err)
		require.NoError(t, disk.Close())
	}
}
