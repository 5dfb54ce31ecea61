package policy

import (
	"cmp"
	"fmt"
	"time"
)

// A check reads all of a paused desktop's memory while its last delta travels, and finds what its dirty-page tracker has missed.
// The desktop is released only after that, unless the check has been waived. A rehearsal times one while the desktop runs.
const (
	// LongestCheck is the most that a pause has room for.
	LongestCheck = readyBudget - fixedWork

	// LongestRescue bounds a pause that waits for its check. It has room for 8 GiB on a fifth of one slow core.
	LongestRescue = 10 * time.Second

	// coresPatience is how long a move waits for a rehearsal that fits.
	coresPatience = time.Minute

	// A move that may do without a check, or wait for one, does so once so many have been late.
	mostLateChecks = 2

	// While a pause is near, rehearsals take at most a part of the time, and are at least so far apart.
	rehearsalPart, betweenRehearsals = 8, time.Second
)

// Checks is what a move knows of them. The zero value fits any pause.
type Checks struct {
	Took     time.Duration // the last rehearsal, or a check that has been late since
	Late     int           // checks that their pauses had no room for
	Waivable bool          // an operator lets the move go unverified
	Rescue   bool          // the desktop would otherwise reboot, which is worse than a long freeze
}

// OutlastsAttempt reports whether a check would not end while an ordinary attempt is open, or has failed to in a pause that waited for it.
func (c Checks) OutlastsAttempt() bool { return c.Took > time.Second || c.Late > mostLateChecks }

// RestAfterRehearsal returns the time until the next.
func RestAfterRehearsal(took time.Duration) time.Duration {
	return max((rehearsalPart-1)*took, betweenRehearsals)
}

// checked returns how long after a pause now its check would end. An emulator's devices are restored meanwhile.
func (f *forecast) checked() time.Duration {
	if f.Checks.Took == 0 {
		return 0
	}
	before := fixedWork + f.devices/2
	if f.Short() { // or else it has hashed far more than a pause would
		before += f.Scan
	}
	return before + f.Checks.Took
}

func (f *forecast) overruns() bool {
	return f.checked() > readyBudget || f.Checks.Late >= mostLateChecks
}

// Waives reports whether a pause now would go without a check.
func (f *forecast) Waives() bool { return f.Checks.Waivable && f.overruns() }

// Outwaits reports whether a pause now would last as long as its check.
func (f *forecast) Outwaits() bool { return f.Checks.Rescue && !f.Checks.Waivable && f.overruns() }

// ShortOfCores says why the desktop cannot be paused now, if that is its check.
func (f *forecast) ShortOfCores() error {
	if f.checked() <= readyBudget || f.Checks.Waivable || f.Checks.Rescue {
		return nil
	}
	return fmt.Errorf("its host takes %v to read all of its memory, and a pause has room for %v: the host needs more idle cores, or move_unverified = true",
		f.Checks.Took.Round(time.Millisecond), max(readyBudget-f.checked()+f.Checks.Took, 0).Round(time.Millisecond))
}

// awaitCores holds a move whose check would not fit, as one is held whose receiver is still loading.
func (f *forecast) awaitCores() {
	if f.ShortOfCores() == nil {
		f.starved = time.Time{}
	} else {
		f.starved, f.Loaded = cmp.Or(f.starved, f.At), false
	}
}

// uncheckable returns why a move that has long waited for cores is refused.
func (f *forecast) uncheckable() error {
	if f.starved.IsZero() || f.At.Sub(f.starved) < coresPatience {
		return nil
	}
	return fmt.Errorf("no pause has fitted for %v: %w", coresPatience, f.ShortOfCores())
}
