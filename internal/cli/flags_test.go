package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
	fakeCluster(t, &fakeNode{}, &fakeNode{})
	line := "image import --name cut " + writeFile(t, make([]byte, 300_001))
	assert.Contains(t, invoke(t.Context(), line).stderr, "truncated")
	succeed(t, line+" --format raw")
}
