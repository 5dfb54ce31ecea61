package policy

import "time"

// A check reads all of a desktop's memory, and finds what its dirty-page tracker has missed.
// Only one in the pause makes the cutover's checksums exact. A move that has none there arrives unverified.
const (
	// smallMemory is the most that is checked in the pause whatever the forecast says. It takes one core 20 to 50 ms.
	smallMemory = 256 << 20

	// longestCheck is the most that a larger memory's may add to a freeze.
	longestCheck = 100 * time.Millisecond

	// Once so many pauses have failed, longestCheck is halved, and so on. So a large desktop on starved cores still arrives.
	insistentPauses = mostPauses / 4

	// While a pause is near, checks take at most a part of the time, and are at least so far apart.
	checkPart, betweenChecks = 5, time.Second
)

// checks is what a move knows of them. The zero value is of a desktop with no memory.
type checks struct {
	memory int64         // bytes
	took   time.Duration // the last
	pauses int           // that have left the desktop where it was
}

// ChecksFirst reports whether a move may open no attempt until a check of its memory has ended, since the pause may have no room for one.
// Any other desktop leaves only by a pause that has had one.
func ChecksFirst(memory int64) bool { return memory > smallMemory }

// RestAfterCheck returns the time until the next, for a desktop that is still running.
func RestAfterCheck(took time.Duration) time.Duration { return max((checkPart-1)*took, betweenChecks) }

// Checked gives the size of the memory, and how long its last check took, or zero.
func (m *Move) Checked(memory int64, took time.Duration) {
	m.checks.memory, m.checks.took = memory, took
}

// CheckWithin returns how long a pause now may spend on a check. It is zero if none would fit.
func (f *forecast) CheckWithin() time.Duration {
	c := f.checks
	switch room := min(readyBudget-f.ready(), longestCheck>>(c.pauses/insistentPauses)); {
	case c.memory <= smallMemory:
		return ReadyDeadline
	case c.took <= room:
		return room
	}
	return 0
}
