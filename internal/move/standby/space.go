package standby

import (
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// An heir's copy only guards against a fault, so it gives way to desktops' disks. A running desktop's goes first, when less
// than an eighth of the file system is free: it is of use only after a failover. A standby's goes at a sixteenth,
// which is before the ledger would refuse the node a desktop. Neither goes while all the node's disks could still be filled.
const (
	residentsFreePart = 8
	standbysFreePart  = 16

	// A new copy is taken only with this much more free, in percent, so that copies do not come and go.
	freeMargin = 25
)

// space is the state of a node's file system.
type space struct {
	size, free int64
	disks      int64 // the full sizes of the disks that the node has replicas of
}

// allows reports whether an heir should hold a copy.
func (sp space) allows(st status) bool {
	least := sp.size / residentsFreePart
	if st.away {
		least = sp.size / standbysFreePart
	}
	if least = min(least, sp.disks); st.id == "" {
		least += least * freeMargin / 100
	}
	return sp.free >= least
}

// space allows anything if the file system cannot be asked. Those who write to it report that.
func (s *Shelf) space() space {
	size, free, _ := vfs.Space(s.cfg.Dir)
	return space{size, free, s.disks.Load()}
}

// makeRoom gives up one of the heir's copies that the file system no longer allows. That may be enough.
func (s *Shelf) makeRoom() {
	sp := s.space()
	var victim *slot
	for _, sl := range s.all() {
		if st := sl.status(); st.duty == following && st.id != "" && !sp.allows(st) && (victim == nil || !st.away) {
			victim = sl
		}
	}
	if victim != nil {
		victim.log.Info("giving up the second copy of a desktop's memory, for lack of disk", "free", sp.free)
		victim.update(func(st *status) { st.dismissed = st.duty == following })
	}
}
