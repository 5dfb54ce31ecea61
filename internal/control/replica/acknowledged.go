package replica

import "github.com/driftdesk/driftdesk/internal/storage/store"

// Acknowledged returns the position of the last write that was, at a host's replica.
// Until one of its own term has been, as under a new daemon, that is not known, and it returns the latest that it could be.
func (r *Replica) Acknowledged() store.Position {
	switch w := r.writer; {
	case w == nil || len(w.writes) > 0 && w.writes[0].position.Seq == 1:
		return r.Held()
	case len(w.writes) == 0:
		return w.position
	default:
		p := w.writes[0].position
		p.Seq--
		return p
	}
}
