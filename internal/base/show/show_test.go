package show

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestATableIsLaidOutAsTabwriterWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rows := rapid.SliceOfN(rapid.SliceOfN(rapid.StringN(0, 6, -1), 0, 5), 0, 8).Draw(t, "rows")
		var want, got strings.Builder
		Table(&got, rows)
		columns := tabwriter.NewWriter(&want, 0, 0, 2, ' ', 0)
		for _, row := range rows {
			for i := range row {
				row[i] = cmp.Or(Safe(row[i]), "-")
			}
			fmt.Fprintln(columns, strings.Join(row, "\t"))
		}
		require.NoError(t, columns.Flush())
		require.Equal(t, want.String(), got.String())
	})
}
