package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

func idOf(name page.Hash) protocol.LayerID {
	return protocol.LayerID(binary.LittleEndian.Uint64(name[:]))
}

// An Offer is the layers that one session's receiver lets its sender refer to. It keeps their files open, so
// one that is removed meanwhile can still be read for the batches under way. It is safe for concurrent use.
type Offer struct {
	catalog *Catalog
	own     []page.Hash

	mu    sync.RWMutex
	last  []protocol.LayerID
	files map[codec.Source]*layer.File // all that it has ever had
}

// Offer returns an empty one, for a desktop on the given layers.
func (c *Catalog) Offer(own []page.Hash) *Offer {
	return &Offer{catalog: c, own: own, files: map[codec.Source]*layer.File{}}
}

// Renew returns the layers to offer now, and whether they differ from the last.
func (o *Offer) Renew() (ids []protocol.LayerID, changed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, e := range o.catalog.usable(o.own) {
		ids, o.files[e.source] = append(ids, idOf(e.name)), e.file
	}
	changed, o.last = !slices.Equal(o.last, ids), ids
	return ids, changed
}

// Read reads a block that the sender has referred to. A layer that turns out to be damaged is not offered again until it is mended.
func (o *Offer) Read(ref codec.Ref, dst []byte) error {
	o.mu.RLock()
	file := o.files[ref.Source]
	o.mu.RUnlock()
	if file == nil {
		return fmt.Errorf("no layer was offered as source %#x", ref.Source)
	}
	return file.PeekSlots(int(ref.Number), dst)
}
