package standin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

func proceed() error { return nil }

func TestSnapshotIgnoresWritesEvenInTheMiddleOfARead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pages := rapid.IntRange(1, 2*sweepPages+10).Draw(t, "pages")
		data := make([]byte, (pages+4)*page.Size)
		workload.NewKey("test").Base(0, data)
		var meddle func()
		read := func(first int, dst []byte) error {
			if interrupt := meddle; interrupt != nil {
				meddle = nil
				interrupt()
				meddle = interrupt
			}
			copy(dst, data[first*page.Size:])
			return nil
		}
		want, err := newSnapshot(pages, read).sweep(proceed)
		require.NoError(t, err)

		var prints probe.PrintSum
		for i := range pages {
			prints.Add(i, probe.Fingerprint(page.At(data, i)))
		}

		s := newSnapshot(pages, read)
		meddle = func() {
			for _, first := range rapid.SliceOfN(rapid.IntRange(0, pages), 1, 9).Draw(t, "writes") {
				s.preserve(first, 3)
				clear(data[first*page.Size:][:3*page.Size])
			}
		}
		got, err := s.sweep(proceed)
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Equal(t, prints, s.prints)
	})
}

func TestSnapshotSeesMisplacedPagesAndFailedReads(t *testing.T) {
	hash := func(marked int, err error) ([16]byte, error) {
		return newSnapshot(2, func(_ int, dst []byte) error { dst[marked*page.Size] = 1; return err }).sweep(proceed)
	}
	first, _ := hash(0, nil)
	second, _ := hash(1, nil)
	require.NotEqual(t, first, second)
	_, err := hash(0, errors.ErrUnsupported)
	require.ErrorIs(t, err, errors.ErrUnsupported)
}
