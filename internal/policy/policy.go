// Package policy makes every decision about what a move sends, when, to where and at what rate.
// It has no clock, socket or goroutine. A node feeds it observations and carries out its answers,
// and the day simulator does the same on a virtual clock.
//
//   - A Routine says where a desktop is likely to go next, and when, and whether its user has left work or is on a break.
//   - A Routine and a Vigil say when an idle desktop sleeps, wakes and is loaded ahead of its user.
//   - A Refresh decides when to copy a desktop ahead to one such site, and which pages wait.
//   - A Move decides when to send another round, to sprint, to pause or to refuse.
//   - A Claim is a transfer's place at its two uplinks, and a Schedule shares out one direction of one uplink.
//
// All tuning constants are in constants.go.
package policy

import (
	"cmp"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/travel"
)

// A DayTime is a span of the user's day. It becomes a time.Duration only through a Scale.
type DayTime = travel.DayTime

// Spans of the user's day.
const (
	Minute = DayTime(time.Minute)
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

// A Scale is how many seconds of the user's day pass in one second of the clock. It is 1, except in the lab. Zero means 1.
type Scale float64

// Clock returns how long a span of the day takes on the clock.
func (s Scale) Clock(d DayTime) time.Duration {
	return time.Duration(float64(d) / float64(cmp.Or(s, 1)))
}

// OnLink returns how long bytes take at a rate in bytes a second.
func OnLink(bytes, rate int64) time.Duration {
	return time.Duration(float64(bytes) / float64(max(rate, 1)) * float64(time.Second))
}

// carried returns how many bytes a rate carries in a time.
func carried(rate int64, d time.Duration) int64 {
	return int64(float64(rate) * (float64(d) / float64(time.Second)))
}

// differs reports whether two rates are far enough apart to be worth a message.
func differs(a, b int64) bool { return max(a, b)-min(a, b) > max(a, b)/rateStepPart }
