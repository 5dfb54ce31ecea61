package store

import (
	"encoding/binary"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A basis is what a rewritten segment rests on. It is the body of the record before its summary, which has no head,
// so earlier releases pass over it. Theirs have none.
//
//	basis | "rewrites" | source | end |
//	            8           4      8
type basis struct {
	source uint32 // the checksum of the summary of the last segment that it replaced
	end    int64  // how far the newest segment that it needs must reach; zero if there is no basis
}

const (
	basisMagic = "rewrites"
	basisSize  = 20
)

func (b basis) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte(basisMagic), b.source), uint64(b.end))
}

// basis returns that of a sealed segment, unless it has none that is sound.
func (seg *segment) basis() basis {
	if first, err := seg.Record(record.Start); err != nil || len(first.Head) > 0 {
		return basis{}
	}
	summary, err := seg.Summary()
	if err != nil {
		return basis{}
	}
	b := make([]byte, basisSize)
	r, err := seg.Record(max(summary.Body-int64(len(summary.Head))-2*record.Overhead-basisSize, record.Start))
	if err != nil || seg.ReadAt(b, r.Body) != nil || !r.Has(b) || string(b[:8]) != basisMagic {
		return basis{}
	}
	return basis{binary.LittleEndian.Uint32(b[8:]), int64(binary.LittleEndian.Uint64(b[12:]))}
}

// checkBases fails with ErrDamaged if the newest segment lacks records that replaced blocks which a rewrite has left out.
func (s *Store) checkBases() error {
	newest := s.newest()
	for _, seg := range s.segments[:len(s.segments)-1] {
		if seg.needs == newest.last && seg.basis().end > max(newest.used, record.Start) {
			return fmt.Errorf("%w: segment %d is older than those before it", ErrDamaged, newest.last)
		}
	}
	return nil
}
