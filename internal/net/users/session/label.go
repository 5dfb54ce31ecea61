package session

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/users/field"
)

// A session's input may wait in the desktop for longer than its client and its host last. So the host labels
// each session with its token, and the desktop keeps showing the labels to whichever host it has.
// Both send them with an empty route, which no client's packet has.

// showEvery is how often the desktop shows the label of a session that has connections.
const showEvery = 500 * time.Millisecond

// A Label names the token that let a session's packets in.
type Label struct {
	Session uint64
	Token   [20]byte
}

// Packet returns the label as it is sent.
func (l Label) Packet() []byte {
	return append(header{purpose: label, session: l.Session}.append(nil), l.Token[:]...)
}

// LabelOf decodes what Packet returned.
func LabelOf(packet []byte) (l Label, ok bool) {
	r := field.Reader{Rest: packet}
	h := decodeHeader(&r)
	if r.Err != nil || h.purpose != label || h.session == 0 || len(r.Rest) != len(l.Token) {
		return l, false
	}
	return Label{h.session, [len(l.Token)]byte(r.Rest)}, true
}

// Opens reports whether a packet can open a session.
func Opens(packet []byte) bool {
	r := field.Reader{Rest: packet}
	h := decodeHeader(&r)
	return r.Err == nil && h.purpose == carry && h.serial == 0
}

// isOf reports whether the session has that ID, or had it until it ended.
func (p *peer) isOf(id uint64) bool {
	return p != nil && id != 0 && (p.id == id || p.id == 0 && p.latest == clock.Time(id))
}

func (s *Server) keepLabel(l Label) {
	for i, p := range s.peers {
		if p.isOf(l.Session) {
			s.table.labels[i] = l
		}
	}
}

func (s *Server) showLabels(now clock.Time) {
	if now < s.showAt {
		return
	}
	s.showAt = now.Add(showEvery)
	for i, p := range s.peers {
		if l := s.table.labels[i]; p.isOf(l.Session) && len(p.conns) > 0 {
			s.cfg.Send(nil, l.Packet())
		}
	}
}
