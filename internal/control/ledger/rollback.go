package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A rollback is ordinary writes to a stopped desktop, so it needs no rule of ownership. The ledger knows nothing of
// snapshots. It only keeps the desktop stopped and in place until some host has finished, since the disk is a mixture meanwhile.

// ErrRollingBack refuses what would use a disk that is being rolled back.
var ErrRollingBack = errors.New("is being rolled back to a snapshot")

// A RollbackStage says how far a rollback has come.
type RollbackStage uint8

// The stages. Their numbers are part of the ledger's format.
const (
	Saving     RollbackStage = iota + 1 // the disk is as it was
	Rewriting                           // two nodes have both snapshots
	RolledBack                          // it has ended, and the disk is the snapshot's
	Abandoned                           // it has ended, and the disk is as it was
)

// A Rollback is the latest of a resident's, at this site.
type Rollback struct {
	Stage    RollbackStage
	To, Undo uint64 // snapshots: the one to go back to, and the one that keeps the disk as it was
	By       Actor
	Since    time.Time
	Start    bool `cbor:",omitempty"` // the desktop, once it has ended

	// From is its first epoch, and Until the first after it. A disk whose last write is between them may be a mixture.
	// They are kept from Version7 on, and only a rollback that has them keeps its desktop's memory.
	From, Until cluster.Epoch `cbor:",omitempty"`
}

// RollingBack reports whether a rollback has begun and not ended.
func (d *Desktop) RollingBack() bool {
	return d.Presence == Resident && (d.Rollback.Stage == Saving || d.Rollback.Stage == Rewriting)
}

// ErrIfRollingBack returns an error that wraps ErrRollingBack, or nil.
func (d *Desktop) ErrIfRollingBack() error {
	if d.RollingBack() {
		return fmt.Errorf("desktop %s %w", d.Name, ErrRollingBack)
	}
	return nil
}

// RolledBackSince reports whether a rollback has been ordered since the desktop was seen.
// Then no order from before begins one: it is that one's repeat, or it has been overtaken.
func (h *History) RolledBackSince(seen *Seen) bool {
	return seen != nil && h.Marks[aspectDisk].Revision > seen.Revision
}

// RollBack cuts a desktop's power and begins a rollback. Given during another, it only changes where that one goes.
type RollBack struct {
	Name   string
	To     uint64
	ToName string
	Token  pki.TokenID `cbor:",omitzero"` // of who asks
}

func (RollBack) needs() int { return Version6 }

func (c RollBack) apply(t *txn) error {
	return t.editInUse(c.Name, func(d *Desktop) error {
		if !c.Token.IsOperator() {
			if err := cmp.Or(d.ErrIfStoppedByOperator(), PowerCycle{Token: c.Token}.charge(d, t.now)); err != nil {
				return err
			}
		}
		if !d.RollingBack() {
			undo := hashOf(fmt.Sprint(d.Spec.ID, d.Highest, t.now.UnixNano())) | 1
			d.Rollback = Rollback{Stage: Saving, Undo: undo, Since: t.now, By: Actor{Name: t.actor, User: !c.Token.IsOperator()}, Start: !d.Off()}
			if t.Version >= Version7 {
				d.Rollback.From = d.Highest + 1
			}
		}
		d.Rollback.To, d.Stopped = c.To, false // so that even a stopped desktop gets a new epoch, which ends all other writers
		return t.power(d, false)
	})
}

// AdvanceRollback is a host's word that a rollback has reached a later stage.
type AdvanceRollback struct {
	Name  string
	Epoch cluster.Epoch
	Stage RollbackStage
}

func (AdvanceRollback) needs() int { return Version6 }

func (c AdvanceRollback) apply(t *txn) error {
	start := false
	err := t.editHosted(c.Name, c.Epoch, func(d *Desktop) error {
		if !d.RollingBack() || c.Stage <= d.Rollback.Stage {
			return ErrStale
		}
		if d.Rollback.Stage = c.Stage; d.RollingBack() {
			return nil
		}
		event := Event{Action: "desktop.rolled-back", Subject: d.Name}
		if c.Stage == Abandoned {
			event.Action, event.Detail = "desktop.rollback-failed", "the snapshot could not be had, and the disk is as it was"
		}
		if c.Stage == Abandoned && t.Version >= Version7 {
			event.Detail = "the snapshot could not be had or did not fit, and the disk is as it was"
		}
		t.note(event)
		if d.renew(t.Index); t.Version >= Version7 {
			t.endRollback(d)
		} else {
			start = d.Rollback.Start
		}
		return nil
	})
	if start {
		_ = SetPower{Name: c.Name, On: true}.apply(t) // one that has been deleted, or has no room, stays stopped
	}
	return err
}

// endRollback boots a desktop that was running. As in rouse, its room has been held, and a host that lacks it after a failover yields it (D6).
func (t *txn) endRollback(d *Desktop) {
	d.Rollback.Until = d.Epoch
	if d.Rollback.Start && d.Phase() == PhaseStopped {
		d.Stopped = false
		d.Crowded = !t.CanBoot(d.Host.Node, d)
	}
}

// ErrIfNoSnapshots returns an error that wraps ErrTooNew while some node of the site could not keep one.
func (s *State) ErrIfNoSnapshots() error { return s.admits(Version6) }
