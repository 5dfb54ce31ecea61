package ledger

// A Phase is what a desktop is doing, as far as orders decide that. It follows from the record, and is not stored.
type Phase uint8

// The phases. In all from PhaseAsleep on, the record is Stopped.
const (
	PhaseAway    Phase = iota // this site does not own it
	PhaseRunning              // or it will, once it has a host and has booted
	PhaseDozing
	PhaseWaking
	PhaseAsleep
	PhasePoweredOff // by its guest
	PhaseStopped    // by an operator
	PhaseHalted     // by its site
	PhaseContested  // by a twin
	PhaseDeleted
	PhaseRollingBack    // and stays off afterwards
	PhaseRollingBackHot // and boots afterwards

	endOfPhases
)

// phaseRules say what holds in a phase. A phase that had no row would allow nothing.
type phaseRules struct {
	name   string
	seated bool // its site keeps memory for it, at a host and an heir
	whole  bool // its disk is one that it had, and so may be read, copied or moved

	// bar says why its user may not start it. It is nil if they may.
	bar func(*Desktop) error
}

var phases = [endOfPhases]phaseRules{
	PhaseAway:           {name: "away", seated: true, whole: true},
	PhaseRunning:        {name: "running", seated: true, whole: true},
	PhaseDozing:         {name: "dozing", seated: true, whole: true},
	PhaseWaking:         {name: "waking", seated: true, whole: true},
	PhaseAsleep:         {name: "asleep", seated: true, whole: true},
	PhasePoweredOff:     {name: "powered off", whole: true},
	PhaseStopped:        {name: "stopped", whole: true, bar: (*Desktop).errStoppedByOperator},
	PhaseHalted:         {name: "halted", whole: true, bar: (*Desktop).errHalted},
	PhaseContested:      {name: "contested", whole: true, bar: (*Desktop).errIfContested},
	PhaseDeleted:        {name: "deleted", whole: true, bar: (*Desktop).ErrIfDeleted},
	PhaseRollingBack:    {name: "rolling back", bar: (*Desktop).ErrIfRollingBack},
	PhaseRollingBackHot: {name: "rolling back to boot", seated: true, bar: (*Desktop).ErrIfRollingBack},
}

func (p Phase) String() string { return phases[p].name }

// Whole reports whether the disk is one that the desktop had. Only then may it be served, exported, checkpointed or moved.
func (p Phase) Whole() bool { return phases[p].whole }

// Phase returns the one that the desktop is in.
func (d *Desktop) Phase() Phase {
	switch {
	case d.Presence != Resident:
		return PhaseAway
	case d.RollingBack() && d.Rollback.Start && d.Rollback.From != 0:
		return PhaseRollingBackHot
	case d.RollingBack():
		return PhaseRollingBack
	case d.Dozing():
		return PhaseDozing
	case d.Waking():
		return PhaseWaking
	case !d.Stopped:
		return PhaseRunning
	case d.Save != nil:
		return PhaseAsleep
	case d.Deletion != nil:
		return PhaseDeleted
	case d.Halted != "":
		return PhaseHalted
	case d.PoweredOff:
		return PhasePoweredOff
	case d.errIfContested() != nil:
		return PhaseContested
	}
	return PhaseStopped
}
