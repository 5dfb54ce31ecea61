package ledger

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Command is a change to the state. One that is refused changes nothing.
type Command interface{ apply(*txn) error }

// A txn is the state while one entry is applied to it.
type txn struct {
	*State
	by      cluster.Member // who proposed the entry
	daemon  uint64         // of that node; random
	term    uint64         // Raft's
	now     time.Time      // by the proposer's clock
	actor   string         // who asked for the command, if it is an Order
	changed []string
}

// edit replaces a record with a changed copy, unless change fails. The loads leave the record out meanwhile.
func (t *txn) edit(name string, change func(*Desktop) error) error {
	old := t.Desktop(name)
	d := old.clone()
	t.count(old, -1)
	if err := change(d); err != nil {
		t.count(old, 1)
		return err
	}
	d.endParting()
	t.compareDisk(old, d)
	t.followTokens(old, d)
	t.followUser(old, d)
	t.followTrashed(old, d)
	t.followKeeping(old, d)
	t.followIdle(old, d)
	t.followRivals(old, d)
	t.registerDropped(old, d)
	t.markRevoked(d)
	t.keepGrave(old, d)
	t.recoverRevoked(d)
	t.replaceKeeper(d)
	t.callOff(d)
	t.divert(d)
	t.resumeMove(d)
	t.followSleep(old, d)
	t.chooseHeir(d)
	t.recruit(d)
	t.markHost(old, d)
	t.track(old, d)
	t.awaitWitnesses(old, d)
	t.count(d, 1)
	t.chronicle(old, d)
	t.Desktops[name] = d
	t.changed = append(t.changed, name)
	return nil
}

// editSettled is edit for a resident that has no attempt open.
func (t *txn) editSettled(name string, change func(*Desktop) error) error {
	return t.edit(name, func(d *Desktop) error {
		if err := d.errIfUnsettled(); err != nil {
			return err
		}
		return change(d)
	})
}

func (d *Desktop) errIfUnsettled() error {
	switch {
	case d.Attempt != nil:
		return fmt.Errorf("desktop %s is %w", d.Name, ErrBusy)
	case d.Presence != Resident:
		return fmt.Errorf("desktop %s is %w", d.Name, ErrNotHere)
	}
	return nil
}

// editInUse is editSettled for a desktop that has not been deleted.
func (t *txn) editInUse(name string, change func(*Desktop) error) error {
	return t.editSettled(name, func(d *Desktop) error {
		if err := d.ErrIfDeleted(); err != nil {
			return err
		}
		return change(d)
	})
}

// editSeen is editSettled for an order that was given in the epoch, unless that is zero.
// The epoch is the one that the proposer saw, which guards a deletion in a ledger that keeps no revisions yet.
func (t *txn) editSeen(name string, epoch cluster.Epoch, change func(*Desktop) error) error {
	return t.editSettled(name, func(d *Desktop) error {
		if epoch != 0 && epoch != d.Epoch {
			return fmt.Errorf("the order for desktop %s was %w", name, ErrStale)
		}
		return change(d)
	})
}

// editHosted is editSettled for a command that only the desktop's host may give, and only in its present epoch.
func (t *txn) editHosted(name string, epoch cluster.Epoch, change func(*Desktop) error) error {
	return t.editSettled(name, func(d *Desktop) error {
		if !d.HostedBy(t.by) || d.Epoch != epoch {
			return ErrStale
		}
		return change(d)
	})
}

// editAll edits the records that match.
func (t *txn) editAll(match func(*Desktop) bool, change func(*Desktop)) {
	for _, name := range t.matching(match) {
		_ = t.edit(name, func(d *Desktop) error { change(d); return nil })
	}
}
