package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

var testPatch = Patch{Number: 3, Blocks: 1000, Common: 800, Mix: Mix{Text: 50, Random: 50}}

// patched returns a desktop that has written testPatch, and was saved and continued at every step.
func patched(t *testing.T, overlay string, diskMiB int64) *machine {
	m := boot(t, profile(t, "disk_write_kib_s = 0\noverlay_mib = "+overlay, 1, diskMiB))
	m.run(tick)
	m.forget()
	m.Take(Job{ID: 1, Patch: testPatch})
	for m.Finished() == 0 {
		m.serve()
		require.NoError(t, m.Save())
		var err error
		m.Workload, err = Continue(m.memory)
		require.NoError(t, err)
	}
	return m
}

func TestDesktopsWriteAPatchsCommonPartAtPlacesOfTheirOwn(t *testing.T) {
	common := map[string]bool{}
	for i := range testPatch.Common {
		block := make([]byte, page.Size)
		testKey.Patch(testPatch, i, block)
		common[string(block)] = true
	}
	require.Len(t, common, testPatch.Common)

	var places []map[string]page.Number
	for _, overlay := range []string{"1", "1.5"} {
		m, at := patched(t, overlay, 64), map[string]page.Number{}
		delete(m.written, 0) // the superblock
		require.Len(t, m.written, testPatch.Blocks)
		for n := range m.written {
			if block := string(page.At(m.disk, int(n))); common[block] {
				at[block] = n
			}
		}
		require.Len(t, at, testPatch.Common)
		places = append(places, at)

		m.Take(Job{ID: 2, ReadBack: true})
		m.run(tick)
		for n := range m.written {
			require.Positive(t, m.read[n], "block %d is read back", n)
		}
	}
	for block, n := range places[0] {
		require.NotEqual(t, n, places[1][block])
	}
}

func TestAPatchThatOutgrowsTheDiskReplacesPartOfTheOverlay(t *testing.T) {
	m := patched(t, "2", 4)
	delete(m.written, 0)
	require.Equal(t, testPatch.Blocks, sum(m.written))
}
