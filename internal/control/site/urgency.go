package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// urgentFor is how long an urgent ailment outlasts its last sign.
const urgentFor = 3 * time.Second

// An urgency makes the very wait that would end in a reboot ask for a drain first (X8), however the node's readings compare with its partners'.
type urgency struct {
	cause ledger.Cause // empty if there is none
	seen  clock.Time
	sound clock.Time // when the disk last gave no errors, or it was not for this node to flee them
}

// weigh returns the ailment to report, given that which the monitor has found.
func (u *urgency) weigh(a *Agent, found ledger.Ailment) ledger.Ailment {
	var cause ledger.Cause
	switch {
	case a.space.Short():
		cause = ledger.FullDisk
	case a.failsAlone():
		cause = ledger.BadDisk
	case found.Cause == ledger.SlowDisk && !found.Shared, a.vitals.monitor.DiskHangs():
		cause = ledger.SlowDisk
	}
	if u.sound == 0 || !a.failsAlone() && !a.spillsRunOut() { // these count as a wait, since a later request would meet them
		u.sound = a.now()
	}
	switch waited := max(a.longestFailing(), a.now().Sub(u.sound)); {
	case cause != "" && (u.cause != "" || waited >= min(heldAfter, a.FailoverAfter()/2)):
		u.cause, u.seen = cause, a.now()
	case waited >= a.FailoverAfter()/2: // no reading shows why, so it might have been a busy moment
		u.cause, u.seen = ledger.SlowDisk, a.now()
	case a.now().Sub(u.seen) >= urgentFor:
		u.cause = ""
	}
	if u.cause == "" {
		return found
	}
	if found.Cause != u.cause {
		found.Reading = "its desktops cannot use it"
	}
	return ledger.Ailment{Cause: u.cause, Reading: found.Reading, Lasting: true, Urgent: true}
}

// longestFailing returns how far any desktop here is on its way to being given up for this node's disk.
func (a *Agent) longestFailing() (longest time.Duration) {
	for _, d := range a.desktops {
		if d.failingSince != 0 && d.record.HostedBy(a.cfg.Self) && d.ownDiskFails() {
			longest = max(longest, a.now().Sub(d.failingSince))
		}
	}
	return longest
}

// failsAlone reports whether this node has desktops and a disk that gives errors, while its partners' disks work.
func (a *Agent) failsAlone() bool {
	return a.DiskError() != nil && !a.vitals.monitor.DisksAreOut() && a.hostsAny()
}

// spillsRunOut reports whether writes will soon wait for a disk that hangs, while the partners' disks work.
func (a *Agent) spillsRunOut() bool {
	if !a.vitals.monitor.DiskHangs() || a.vitals.monitor.DisksAreOut() {
		return false
	}
	for _, d := range a.desktops {
		if r := d.held.Replica(); r != nil && d.record.HostedBy(a.cfg.Self) && r.RunningOut() {
			return true
		}
	}
	return false
}

func (a *Agent) hostsAny() bool {
	for _, d := range a.desktops {
		if d.record.HostedBy(a.cfg.Self) {
			return true
		}
	}
	return false
}
