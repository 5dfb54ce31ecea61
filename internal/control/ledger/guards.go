package ledger

import "slices"

//go:generate go test -run TestTheManualSaysWhichOrderRefusesWhich -update

// An aspect is a part of a desktop that orders change. The numbers are part of the ledger's format.
type aspect uint8

const (
	aspectDeletion aspect = iota + 1
	aspectPower
	aspectUser
	aspectPin
	aspectCommute
	aspectMove
	aspectHardware
	aspectTokens // marked by a revocation of all its user's tokens
	aspectHost   // marked by a change of host, on which no order depends
	aspectDisk

	// The rest are marked from Version7 on.
	aspectVigil
	aspectSleepAfter
	aspectBookings
	aspectReboot
	aspectTake
	aspectDiscard // of a snapshot
	aspectAwake
	aspectChoice

	endOfAspects
)

// unmarked is the aspect of an order that no late one could undo.
const unmarked aspect = 0

// A guard says which aspect an order marks, and whose marks make it late.
type guard struct {
	changes   aspect
	dependsOn []aspect
}

// A DesktopOrder is a command that a caller may give for a desktop. It has to say how it is kept from undoing a later one.
type DesktopOrder interface {
	Command
	guard() guard
}

// guarding returns the guard of an order that depends on its own aspect, on the desktop's deletion and on some others.
func guarding(changes aspect, others ...aspect) guard {
	return guard{changes, slices.Concat([]aspect{aspectDeletion}, others, []aspect{changes})}
}

// ending is the guard of a deletion. It depends on every aspect but a few, so that a new one protects its desktop unasked.
func ending() guard {
	g := guard{changes: aspectDeletion}
	for a := aspectDeletion; a < endOfAspects; a++ {
		if a != aspectTokens && a != aspectHost && a != aspectAwake {
			g.dependsOn = append(g.dependsOn, a)
		}
	}
	return g
}

func (Trash) guard() guard    { return ending() }
func (Undelete) guard() guard { return ending() }
func (Erase) guard() guard    { return ending() }
func (Delete) guard() guard   { return ending() }

func (c SetPower) guard() guard {
	if c.On {
		return guarding(aspectPower, aspectDisk)
	}
	return guarding(aspectPower, aspectUser, aspectMove, aspectDisk, aspectVigil)
}

func (Wake) guard() guard       { return guarding(aspectPower, aspectUser, aspectDisk) }
func (Rouse) guard() guard      { return guarding(aspectPower, aspectUser, aspectDisk) }
func (PowerCycle) guard() guard { return guarding(aspectPower, aspectUser, aspectDisk, aspectVigil) }
func (RollBack) guard() guard   { return guarding(aspectDisk, aspectUser, aspectPower, aspectVigil) }

func (Sleep) guard() guard {
	return guarding(aspectPower, aspectUser, aspectDisk, aspectVigil, aspectAwake)
}

func (c StayAwake) guard() guard {
	if c.For == 0 {
		return guarding(aspectVigil, aspectUser)
	}
	return guarding(aspectVigil, aspectUser, aspectPower)
}

func (SetUser) guard() guard       { return guarding(aspectUser, aspectBookings, aspectCommute) } // which it drops
func (SetHardware) guard() guard   { return guarding(aspectHardware) }
func (Choose) guard() guard        { return guarding(aspectChoice) }
func (SetPin) guard() guard        { return guarding(aspectPin, aspectUser) }
func (SetCommute) guard() guard    { return guarding(aspectCommute, aspectUser) }
func (RequestMove) guard() guard   { return guarding(aspectMove, aspectUser) }
func (EndMove) guard() guard       { return guarding(aspectMove, aspectUser) }
func (SetSleepAfter) guard() guard { return guarding(aspectSleepAfter, aspectUser) }
func (Book) guard() guard          { return guarding(aspectBookings, aspectUser) }
func (ExpectReboot) guard() guard  { return guarding(aspectReboot, aspectUser) }

// These only add something, so any number of them may cross.
func (Prepare) guard() guard     { return guarding(unmarked, aspectUser) }
func (AddToken) guard() guard    { return guarding(unmarked, aspectUser) }
func (MarkAwake) guard() guard   { return guard{aspectAwake, []aspect{aspectDeletion, aspectUser}} }
func (MarkDiscard) guard() guard { return guard{aspectDiscard, []aspect{aspectDeletion, aspectUser}} }

// A take would bring back a name that has been deleted since.
func (MarkTake) guard() guard {
	return guard{aspectTake, []aspect{aspectDeletion, aspectUser, aspectDiscard}}
}

// guardOf returns a command's guard in a version of the protocol.
func guardOf(c Command, version int) guard {
	if o, ok := c.(DesktopOrder); ok && version >= Version7 {
		return o.guard()
	}
	switch c := c.(type) { // as old entries were applied, so nothing is added here
	case Trash, Undelete, Erase, Delete:
		return guarding(aspectDeletion, aspectPower, aspectUser, aspectPin, aspectCommute, aspectMove, aspectHardware)
	case SetPower:
		if c.On {
			return guarding(aspectPower)
		}
		return guarding(aspectPower, aspectUser, aspectMove)
	case Wake, PowerCycle, Sleep:
		return guarding(aspectPower, aspectUser)
	case RollBack:
		return guarding(aspectDisk, aspectUser)
	case SetUser:
		return guarding(aspectUser)
	case SetHardware, SetPin, SetCommute, RequestMove, EndMove:
		return c.(DesktopOrder).guard()
	}
	return guarding(unmarked, aspectUser)
}

// A bare order changes nothing in the ledger. It is given for its mark and its guard, and leaves no event.
type bare struct{}

func (bare) needs() int       { return Version7 }
func (bare) apply(*txn) error { return nil }
func (bare) leavesOnlyAMark() {}

// MarkTake comes before a snapshot is taken by name.
type MarkTake struct {
	bare
	Snapshot string // its ID, by which a repeat is known
}

// MarkDiscard comes before a snapshot is deleted.
type MarkDiscard struct {
	bare
	Snapshot string // its ID, by which a repeat is known
}

// MarkAwake is a user's start of a desktop that runs. It calls off a sleep, and nothing that an operator may be waiting for.
type MarkAwake struct{ bare }

// ErrIfSnapshotReplaced returns an error that wraps ErrOvertaken if a snapshot has been deleted since the desktop was seen, and one taken too.
func (d *Desktop) ErrIfSnapshotReplaced(since *Seen) error {
	if since != nil && min(d.Marks[aspectDiscard].Revision, d.Marks[aspectTake].Revision) > since.Revision {
		return d.Marks[aspectTake].refusal("desktop " + d.Name)
	}
	return nil
}
