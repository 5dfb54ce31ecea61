package image

import (
	"cmp"
	"os"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

const syncEvery = 8 << 20

// A steadyWriter syncs a file as it writes it. Desktops' own syncs would wait behind a whole layer that was flushed at once.
type steadyWriter struct {
	file    *os.File
	sync    func(*os.File) error
	room    Room // nil for a file that does not grow
	written atomic.Int64
}

func (w *steadyWriter) WriteAt(p []byte, off int64) (int, error) {
	n, err := vfs.Adopt(w.file).WriteAt(p, off)
	if total := w.written.Add(int64(n)); err == nil && total/syncEvery != (total-int64(n))/syncEvery {
		defer pace.Begin().End()
		err = cmp.Or(w.sync(w.file), w.room.errIfLacking(0))
	}
	return n, err
}
