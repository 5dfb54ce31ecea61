package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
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

func TestUnstructuredDataThatIsCutBetweenSectorsIsRefused(t *testing.T) {
	disk, err := diskFileFlag(new(cobra.Command), source.Open)(writeFile(t, make([]byte, 1<<20)[:300<<10]))
	if err == nil {
		defer disk.Close()
	}
	openbug.Shows(t, "truncated-raw-imported", func(t openbug.T) { require.Error(t, err) })
}
