package layer

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// PeekSlots is ReadSlots for any slots that are asked for, checked only against their CRCs. If they exist, its error is a *CorruptError.
func (f *File) PeekSlots(first int, dst []byte) error {
	if end := first + len(dst)/page.Size; first < 0 || end > f.Blocks() {
		return fmt.Errorf("layer %s has no slot %d", f.name, end-1)
	}
	return f.use(func() error { return f.readSlots(first, dst, Entry.hasCRC) })
}

// Rotten reports whether a read or a lookup has met damage.
func (f *File) Rotten() bool { return f.rotten.Load() }
