package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// CheckpointsSince is the version from which a site keeps checkpoints, and can recover a desktop from one.
const CheckpointsSince = 2

// ErrNotLost refuses to recover a desktop that is not waiting for that.
var ErrNotLost = errors.New("is not a lost desktop of which this site has a copy")

// A Checkpoint describes a desktop at one moment, whose disk a standby's replicas have kept (R1). They keep this too, and the ledger does not.
type Checkpoint struct {
	Root    page.Hash     // of the overlay
	Epoch   cluster.Epoch // of its sighting, which unlike its own is above any that lost entries have used
	At      time.Time     // by its host's clock
	Stopped bool          `cbor:",omitempty"`
	Deleted bool          `cbor:",omitempty"`
	Commute Commute       `cbor:",omitzero"`
	Access  Access        `cbor:",omitzero"`
	Rewound cluster.Epoch `cbor:",omitempty"`

	// Disk is where its last acknowledged write lies in the desktop's lineage.
	Disk lineage.Copy[store.Position] `cbor:",omitzero"`

	// Acknowledged is how far its writes were, if that is known. Resumptions are those of the desktop until then.
	Acknowledged Reach       `cbor:",omitzero"`
	Resumptions  Resumptions `cbor:",omitempty"`

	HandedOver Revocation `cbor:",omitzero"` // the latest that its site knew of

	SleepAfter time.Duration `cbor:",omitempty"`
}

// Checkpoint describes a resident whose overlay had the root at the given time. The caller adds the disk's position.
func (d *Desktop) Checkpoint(root page.Hash, at time.Time) Checkpoint {
	return Checkpoint{
		Root: root, Epoch: d.Sighting().Epoch, At: at, Stopped: d.Off(), Deleted: d.Deletion != nil, Commute: d.Commute, Access: Access{User: d.User, Tokens: d.Tokens, Pin: d.Pin, Tenancy: d.Tenancy},
		Disk: lineage.Copy[store.Position]{Lineage: d.Lineage}, Rewound: d.Rewound, Resumptions: d.Resumptions, HandedOver: d.HandedOver, SleepAfter: d.SleepAfter,
	}
}

// keptCheckpoint leaves out what some of the site's nodes would drop.
func (t *txn) keptCheckpoint(c Checkpoint) Checkpoint {
	if t.Version < Version6 {
		c.Commute.Days, c.Deleted = 0, false
	}
	if t.Version < Version7 {
		c.Access.Returned = 0
	}
	return c
}

// Orphaned reports whether the site holds a standby of a desktop that was lost with another site.
// Such a copy stays as it is until an operator decides (R2).
func (s *State) Orphaned(d *Desktop) bool {
	left := len(d.Replicas) > 0 || s.Version >= Version6 && d.Recovery != nil && d.Recovery.Discard
	return s.Version >= CheckpointsSince && d.Presence == Away && left && (s.Vanished(d.Site) || d.Site == s.Site || d.Recovery != nil)
}

// A Recovery is an operator's decision about an orphaned standby. It takes effect once the name's registrar has granted it (R3).
type Recovery struct {
	Checkpoint Checkpoint     `cbor:",omitzero"`
	Floor      store.Position `cbor:",omitzero"`  // at which the replicas held the checkpoint's disk
	Standbys   []cluster.Site `cbor:",omitempty"` // the other sites that hold one
	Discard    bool           `cbor:",omitempty"` // erases the desktop instead
	KeepFor    time.Duration  `cbor:",omitempty"` // if it comes back deleted
}

// A Revival is the latest recovery of a desktop, in Epoch, and the checkpoint that it used.
type Revival struct {
	Epoch     cluster.Epoch
	Root      page.Hash
	FromEpoch cluster.Epoch
	At        time.Time
}

// Adopt makes its proposer the keeper of an orphaned standby, so that it can put its checkpoint back. The sighting is the latest of the desktop.
type Adopt struct {
	Sighting
	DiskBytes int64 `cbor:",omitempty"` // of the checkpoint, to which a disk that has shrunk since grows again
}

func (Adopt) needs() int { return CheckpointsSince }

func (c Adopt) apply(t *txn) error {
	return t.editOrphan(c.Sighting, false, func(d *Desktop) error {
		i := indexOf(d.Replicas, t.by.Node)
		if i < 0 {
			return fmt.Errorf("desktop %s %w", c.Name, ErrNotLost)
		}
		if !d.KeptBy(t.by) {
			d.Host, d.Replicas[i], d.Revoked = t.by, t.by, false
			t.fenceKeeper(d)
		}
		if lacked := c.DiskBytes - d.Spec.DiskBytes; lacked > 0 && t.Version >= GuardedSince {
			d.Spec.DiskBytes, d.Spec.Grown = c.DiskBytes, d.Spec.Grown+lacked
			t.fenceKeeper(d)
		}
		return nil
	})
}

func (t *txn) editOrphan(latest Sighting, orNoStandby bool, change func(*Desktop) error) error {
	return t.edit(latest.Name, func(d *Desktop) error {
		switch {
		case d.Attempt != nil || d.Recovery != nil:
			return fmt.Errorf("desktop %s is %w", d.Name, ErrBusy)
		case d.Spec.ID != latest.ID || d.learn(latest) != nil || !t.Orphaned(d) && (!orNoStandby || d.Presence != Away || !t.Vanished(d.Site)):
			return fmt.Errorf("desktop %s %w", d.Name, ErrNotLost)
		}
		return change(d)
	})
}

// Recover records a recovery, and has the site claim the name. Unless it discards the desktop, it is
// the word of the keeper in Term that Replicas, the keeper first, hold the checkpoint's disk.
type Recover struct {
	Sighting
	Recovery Recovery
	Term     store.Term
	Replicas []cluster.Member
}

func (Recover) needs() int { return CheckpointsSince }

func (c Recover) apply(t *txn) error {
	if t.Version < Version5 {
		c.Recovery.Checkpoint.Access.Tenancy = Tenancy{}
	}
	c.Recovery.Checkpoint = t.keptCheckpoint(c.Recovery.Checkpoint)
	// A site that has only snapshots, of which its ledger knows nothing, may discard the desktop too.
	return t.editOrphan(c.Sighting, c.Recovery.Discard && t.Version >= Version6, func(d *Desktop) error {
		if d.Recovery = &c.Recovery; c.Recovery.Discard {
			return nil
		}
		strange := func(m cluster.Member) bool { return !t.Live(m) || !slices.Contains(d.Replicas, m) }
		if !d.KeptBy(t.by) || d.Term != c.Term || len(c.Replicas) < 2 || slices.ContainsFunc(c.Replicas, strange) {
			return ErrStale
		}
		d.Replicas = c.Replicas
		return nil
	})
}

// Reregister is Register for the desktop that has the name already, and that Site last knew to be in Epoch at a site that is lost.
type Reregister struct{ Sighting }

func (Reregister) needs() int { return CheckpointsSince }

func (c Reregister) apply(t *txn) error {
	if !t.Grants(c.Name) || t.LostMayRun() {
		return ErrStale
	} else if d := t.Desktop(c.Name); c.Site == t.Site && t.Reclaims(d) {
		return Grant{Name: c.Name, ID: c.ID, Epoch: d.Rumour.Epoch + epochLead}.apply(t)
	}
	return t.edit(c.Name, func(d *Desktop) error {
		if d.Attempt != nil {
			return ErrBusy
		}
		if d.Spec.ID != c.ID && d.Presence != Resident && d.Epoch < c.Epoch { // its site was lost before it could tell of it
			d.become(Spec{ID: c.ID})
		}
		if d.Spec.ID == c.ID && d.Presence != Deleted && !t.Exists(d) {
			d.Highest = max(d.Highest, c.Epoch) + epochLead // the lost site may have gone through epochs that nobody has heard of
			d.Presence, d.Site, d.Epoch = Away, c.Site, d.Highest
			t.withhold(d)
		}
		if d.Presence == Away && d.Spec.ID == c.ID && d.Site == c.Site {
			d.tell(c.Site)
		}
		return nil
	})
}

// recover carries out a recovery that the registrar has granted in the epoch, or drops one that it has refused.
// A grant that no recovery waits for is left for the next.
func (t *txn) recover(d *Desktop, epoch cluster.Epoch) error {
	r := d.Recovery
	if d.Recovery = nil; r == nil || epoch != 0 && t.Knows(d.Name, epoch) {
		return ErrStale
	} else if epoch == 0 {
		return nil
	}
	was := r.Checkpoint
	d.Highest = max(d.Highest, epoch-1)
	d.History = History{Commute: was.Commute, Access: d.RecoveredAccess(was), Setbacks: d.Setbacks}.clone()
	if d.merge(Setbacks{Rewound: was.Rewound}); t.Guarded() {
		d.Resumptions = was.Resumptions
	}
	if t.Version >= Version6 {
		d.SleepAfter = was.SleepAfter
	}
	d.Standbys = slices.DeleteFunc(slices.Clone(r.Standbys), func(site cluster.Site) bool { return site == t.Site || t.LostSites[site] })
	if r.Discard {
		d.Highest = max(d.Highest, epoch) // the registrar must take the deletion for news
		t.bury(d)
		return nil
	}
	t.doubtRecovered(d)
	t.Revoked.enforce(&d.Access)
	d.Presence, d.Site, d.Floor, d.Stopped, d.Overlap = Resident, t.Site, r.Floor, was.Stopped, 0
	d.renew(t.Index)
	if t.Version >= Version4 {
		d.Lineage = was.resumed(t.branchID(d.Name, 0))
	}
	t.land(d)
	revision := uint64(d.Epoch) // above any that the lost site gave
	if t.Guarded() {
		d.Revival = Revival{d.Epoch, was.Root, was.Epoch, was.At}
		revision *= epochLead // by which it may have been discontinued there, any number of times
	}
	d.Marks = map[aspect]mark{aspectDeletion: {Revision: revision, Action: "desktop.recover"}}
	d.Outage = Stall{Ended: was.At, Rebooted: true, Cause: "its site was lost, and its disk went back to " + was.At.UTC().Format(time.RFC3339)}
	if t.seat(d, d.Host.Node, d.Replicas) != nil {
		d.Stopped = true
	}
	t.announce(d)
	for _, site := range d.Standbys {
		d.tell(site)
	}
	t.note(Event{Action: "desktop.recovered", Subject: d.Name, Detail: d.Outage.Cause})
	return nil
}

// Settling reports whether a cutover from or to a lost site is open here, so that the site cannot yet say where that desktop is (R3).
func (s *State) Settling() bool {
	return len(s.LostSites) > 0 && len(s.matching(func(d *Desktop) bool { return s.LeavingForLost(d) || s.ComingFromLost(d) })) > 0
}
