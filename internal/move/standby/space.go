package standby

import (
	"math"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Standbys use whatever disk the node's desktops do not need. They leave a sixteenth of the file system free, which is
// more than the ledger needs to give the node a desktop. An heir's copy only guards against a fault, so it goes before any
// standby does. A running desktop's goes earlier still, at an eighth: it is of use only after a failover.
const (
	residentsFreePart = 8
	standbysFreePart  = 16

	// A new copy is taken only with this much more free, in percent, so that copies do not come and go.
	freeMargin = 25

	// For the same reason, a new copy of a standby's needs this part of a configured quota to be unused.
	quotaMarginPart = 16

	unlimited = math.MaxInt64 / 2
)

// space is the state of a node's file system.
type space struct {
	size, free  int64
	disks       int64 // the full sizes of the disks that the node has replicas of
	quota, used int64 // of standbys, if a quota is configured
}

// keptFree returns the free space that is not for standbys.
func (sp space) keptFree() int64 { return sp.part(standbysFreePart) }

// KeptFree returns how much of a file system of some size others must leave free, so that no standby gives way to them.
func (s *Shelf) KeptFree(size int64) int64 {
	return withMargin(space{size: size, disks: s.disks.Load()}.keptFree())
}

// part returns that part of the file system, or what the node's disks could take if that is less.
// It is always more than the floor below which desktops' writes are rationed.
func (sp space) part(n int64) int64 {
	return max(min(sp.size/n, sp.disks), withMargin(ledger.Space{Size: sp.size}.Floor()))
}

func withMargin(bytes int64) int64 { return bytes + bytes*freeMargin/100 }

// allows reports whether an heir should hold a copy.
func (sp space) allows(st status) bool {
	least, leastUnused := sp.part(residentsFreePart), int64(-unlimited)
	if st.away {
		least, leastUnused = sp.keptFree(), 0
	}
	if st.id == "" {
		least, leastUnused = withMargin(least), leastUnused+sp.quota/quotaMarginPart
	}
	return sp.free >= least && sp.quota-sp.used >= leastUnused
}

// space allows anything if the file system cannot be asked. Those who write to it report that.
func (s *Shelf) space() space {
	size, free, _ := vfs.Space(s.cfg.Dir)
	sp := space{size: size, free: free, disks: s.disks.Load(), quota: s.cfg.Quota}
	if sp.quota > 0 {
		sp.used = s.used.Load()
	}
	return sp
}

// secondCopies returns the slots in which this node holds a copy as heir.
func (s *Shelf) secondCopies() []*slot {
	return slices.DeleteFunc(s.all(), func(sl *slot) bool {
		st := sl.status()
		return st.duty != following || st.id == ""
	})
}

// makeRoom gives up as many of the heir's copies as the space calls for, those of running desktops first.
func (s *Shelf) makeRoom() {
	sp := s.space()
	for _, away := range []bool{false, true} {
		for _, sl := range s.secondCopies() {
			st := sl.status()
			if st.away != away || sp.allows(st) {
				continue
			}
			bytes := sizeOf(sl.path(st.id))
			if sp.free += bytes; st.dismissed {
				continue
			}
			if away && sp.quota > 0 {
				sp.used = s.used.Add(-bytes)
			}
			sl.log.Info("giving up the second copy of a desktop's memory, for lack of disk", "bytes", bytes)
			sl.update(func(st *status) { st.dismissed = st.duty == following })
		}
	}
}
