package depot

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

func TestANodeThatCannotMendALayerUsesWhatIsLeftAndBorrowsTheRest(t *testing.T) {
	shelves, layers, content := newSite(t)
	failed := shelves[1]
	_, err := failed.Image(t.Context(), layers)
	require.NoError(t, err)
	path := image.LayerPath(failed.dir, layers[0])
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, os.Remove(path))
	failed.block(t, layers[0])
	_, err = failed.Readable(t.Context(), layers)
	require.Error(t, err)

	img, err := failed.Usable(t.Context(), layers)
	require.NoError(t, err)
	got := make([]byte, len(content)+maxLoan*page.Size)
	require.Error(t, img.Read(1, got))
	require.Eventually(t, func() bool { return failed.Borrow(t.Context(), layers, 1, got) == nil }, time.Minute, time.Millisecond)
	require.Equal(t, append(content[page.Size:], make([]byte, (maxLoan+1)*page.Size)...), got)
	require.Error(t, failed.Borrow(t.Context(), []page.Hash{{1}}, 0, got))
}
