package ledger

// A Mixture says why a replica may be no disk that its desktop ever had (D12). The numbers are part of the ledger's format.
type Mixture uint8

// The mixtures.
const (
	Unmixed        Mixture = iota
	HalfArrived            // it is still the standby that a move or a recovery was filling
	HalfRolledBack         // its last write was a rollback's
	HalfRepaired           // it has been sent some of the blocks that it had missed
)

const mixed = "its disk may be a mixture that it never had, since the best copy left is from the middle of "

func (m Mixture) explain() string {
	switch m {
	case HalfArrived:
		return mixed + "its move to this site; the site that it came from may have the whole disk, for 'driftdesk node export'"
	case HalfRolledBack:
		return mixed + "a rollback; roll it back again, to that snapshot or to the undo"
	}
	return mixed + "a repair; prefer a snapshot, or another site's checkpoint"
}

// HasLeave reports whether an operator has let the present failover take the best disk that it can find.
func (d *Desktop) HasLeave() bool { return d.Salvage || d.Leave.Epoch == d.Epoch }

// noteMixture follows a failover. A rollback that is under way mends any disk, and must only not end with this one "as it was".
func (t *txn) noteMixture(d *Desktop, m Mixture) {
	switch {
	case m == Unmixed || t.Version < Version7:
	case d.RollingBack():
		d.Rollback.Stage = Rewriting
	default:
		t.halt(d, m.explain())
	}
}
