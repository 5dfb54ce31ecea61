package receive

import (
	"context"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// held gives the decoder what the copy held before a batch.
type held struct {
	ctx    context.Context
	in     *intake
	volume protocol.Volume
}

func (h held) Old(n page.Number, dst []byte) error {
	return h.Read(codec.Ref{Source: protocol.SourceOf(h.volume), Number: n}, dst)
}

func (h held) Read(ref codec.Ref, dst []byte) error {
	in := h.in
	size := in.hello.Spec.DiskBytes
	if ref.Source == codec.Memory {
		size = in.hello.Spec.MemoryBytes
	}
	switch guest := in.loader.Guest(); {
	case ref.Source.IsLayer():
		return in.offer.Read(ref, dst)
	case ref.Number.Offset() >= size:
		return fmt.Errorf("page %d is past the end", ref.Number)
	case ref.Source == codec.Memory && in.hello.DiskOnly:
		return fmt.Errorf("page %d is of a memory that the session does not have", ref.Number)
	case ref.Source == codec.Memory && guest != nil:
		return guest.Memory().Peek(ref.Number, dst)
	case ref.Source == codec.Memory:
		in.standby.Read([]page.Number{ref.Number}, func(int) []byte { return dst })
		return nil
	case ref.Source == codec.Disk:
		var hashes []page.Hash
		err := in.Site.ReadReplica(h.ctx, in.overlay, func(s *store.Store) (err error) {
			hashes, err = s.Read(ref.Number, dst)
			return err
		})
		if err != nil || hashes[0] != page.Absent {
			return err
		}
	}
	return in.image.Read(ref.Number, dst)
}
