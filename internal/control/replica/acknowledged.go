package replica

import "github.com/driftdesk/driftdesk/internal/storage/store"

// Acknowledged returns the position of the term's last write that was, or nothing before the first.
func (w *Writer) Acknowledged() store.Position {
	if len(w.writes) == 0 {
		return w.position
	}
	p := w.writes[0].position
	if p.Seq--; p.Seq == 0 {
		return store.Position{}
	}
	return p
}
