package web

import (
	"encoding/binary"
	"errors"
	"time"
)

// stageHeldFor is how long an edit keeps the stage from others after its latest piece. Its tab may have been closed.
const stageHeldFor = 2 * time.Second

// A stage is where a long edit's pieces wait for the last. It is the cache of the spare slot, so a save ends the edit.
type stage struct {
	Serial uint64 // counts the edits that have begun there
	Slot   uint8
	Length uint32
	Until  time.Duration
}

// gather takes a piece for the viewer that has the given serial. After the last it returns the whole edit.
// A page whose pieces could not all be kept is sent the text again, upon which it starts afresh.
func (v *viewer) gather(n *notes, payload []byte) (*edit, error) {
	var p piece
	size, err := binary.Decode(payload, binary.BigEndian, &p)
	text := payload[size:]
	end := uint64(p.Offset) + uint64(len(text))
	switch {
	case err != nil || end > uint64(p.Length):
		return nil, errors.New("the message is not a piece of an edit")
	case p.Length > capacity:
		return nil, errFull
	case p.Base != n.Revision:
		return nil, nil
	}
	defer v.store()
	s, now := &n.Stage, n.machine.Now()
	if p.Offset == 0 && (now >= s.Until || v.Staging == s.Serial) {
		*s = stage{Serial: s.Serial + 1, Slot: n.Spare}
		v.Staging = s.Serial
	}
	kept := v.Staging != 0 && v.Staging == s.Serial && s.Slot == n.Spare && s.Length == p.Offset
	room := n.slot(n.Spare)[textAt:]
	if kept {
		copy(room[p.Offset:], text)
		s.Length, s.Until = uint32(end), now+stageHeldFor
	}
	switch {
	case end < uint64(p.Length):
		return nil, nil
	case !kept:
		v.Sent, v.Whole = 0, false
		return nil, nil
	}
	v.Staging, s.Until = 0, 0
	return &edit{p.Base, int(p.At), int(p.Remove), string(room[:end])}, nil
}
