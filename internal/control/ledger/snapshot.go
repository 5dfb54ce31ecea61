package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/wire"
)

const maxSnapshot = 1 << 30

// A snapshot is encoded after a byte for the format, and compressed, since every node that rejoins its site is sent it.
type snapshot struct {
	Tables   []byte // the State, which leaves its Desktops and Events out
	Desktops []*Desktop
	Events   Events `cbor:",omitzero"`
}

// Snapshot returns a function that encodes the state as it is now. That is nearly all the work, and any goroutine may do it.
func (s *State) Snapshot() (encode func() []byte) {
	snap := snapshot{wire.Append(nil, s), slices.Collect(maps.Values(s.Desktops)), s.Events}
	return func() []byte {
		slices.SortFunc(snap.Desktops, func(a, b *Desktop) int { return cmp.Compare(a.Name, b.Name) })
		return pack(wire.Append(nil, snap))
	}
}

var packers = sync.Pool{New: func() any {
	packer, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // fails only on bad options
	return packer
}}

func pack(body []byte) []byte {
	packer := packers.Get().(*zstd.Encoder)
	defer packers.Put(packer)
	return packer.EncodeAll(body, []byte{format})
}

// Restore replaces the state with a snapshot. An empty one stands for a ledger with no entries.
func (l *Ledger) Restore(data []byte) error {
	s := NewState(l.Site)
	s.speaks = l.speaks
	if err := s.restore(data); err != nil {
		return fmt.Errorf("ledger snapshot: %w", err)
	}
	names := slices.Concat(l.Names(), s.Names(), slices.Collect(maps.Keys(s.Claims)))
	slices.Sort(names)
	l.State = s
	l.advance(slices.Compact(names), nil)
	return nil
}

func (s *State) restore(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	var snap snapshot
	err := decode(data, func(packed []byte) error {
		unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSnapshot)) // fails only on bad options
		defer unpacker.Close()
		body, err := unpacker.DecodeAll(packed, nil)
		if err != nil {
			return err
		}
		return wire.Decode(body, &snap)
	})
	err = cmp.Or(err, wire.Decode(snap.Tables, s))
	if err := cmp.Or(s.followable(), err); err != nil {
		return err
	}
	if r := s.Revoked; r.Tokens == nil || r.Users == nil || r.Owed == nil || s.Nodes == nil || s.Claims == nil || s.Images == nil || s.LostSites == nil || s.Erasures == nil {
		return errors.New("one of its tables is null")
	}
	s.Events = snap.Events
	for _, d := range snap.Desktops {
		if d == nil || s.Desktops[d.Name] != nil {
			return errors.New("one of its records is null or repeated")
		}
		s.Desktops[d.Name] = d
		s.count(d, 1)
	}
	for _, c := range s.Claims {
		s.countClaim(c, 1)
	}
	return nil
}
