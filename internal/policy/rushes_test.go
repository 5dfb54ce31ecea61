package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestALinkExpectsLastWeeksRushes(t *testing.T) {
	const first = 1000 // of the clock's hours
	for name, c := range map[string]struct {
		mbit    int64
		backlog time.Duration // in its hours 10 and 11
		hour    int           // in which it is asked
		idle    bool          // it has made no plan since its first day
		want    Rushes
	}{
		"the first week has no precedent": {100, 2 * time.Hour, 10, false, 0},
		"nor does its next day":           {100, 2 * time.Hour, 24, false, 0},
		"a week later":                    {100, 2 * time.Hour, hoursOfWeek + 7, false, 0b11000},
		"after an idle week":              {100, 2 * time.Hour, hoursOfWeek + 7, true, 0b11000},
		"in the rush's last hour":         {100, 2 * time.Hour, hoursOfWeek + 11, false, 0b1},
		"a calm week ends it":             {100, 2 * time.Hour, 2*hoursOfWeek + 7, false, 0},
		"and so do idle ones":             {100, 2 * time.Hour, 2*hoursOfWeek + 7, true, 0},
		"a short queue is no rush":        {100, 30 * time.Minute, hoursOfWeek + 7, false, 0},
		"unless the link is narrow":       {20, 30 * time.Minute, hoursOfWeek + 7, false, 0b11000},
	} {
		link, s := usual, Schedule{Reliable: true}
		link.Rate = c.mbit * Mbit
		for hour := range c.hour + 1 {
			now := clock.Time((first + hour) * int(time.Hour))
			s.Take(now, Demand{Seq: uint64(hour + 1), Done: hour != 10 && hour != 11, Need: Need{Class: AheadClass, Bytes: carried(link.Goodput(), c.backlog)}})
			if !c.idle || hour < 24 || hour == c.hour {
				s.Plan(now, link)
			}
		}
		require.Equal(t, c.want, s.Rushes(), name)
	}
}

func TestADesktopDoesNotGoAheadIntoARushOfItsWayBack(t *testing.T) {
	now := on(22, 0.5) // and its user comes at 8
	for name, c := range map[string]struct {
		in           int // hours
		asleep, goes bool
	}{
		"it would change through it":          {in: 3},
		"its user would have come by then":    {in: 8, goes: true},
		"a sleeper changes nothing":           {in: 3, asleep: true, goes: true},
		"but a wrong guess would send it all": {in: 8, asleep: true},
		"on that day only":                    {in: 32, asleep: true, goes: true},
	} {
		link, s, claim := usual, Schedule{Reliable: true}, Claim{Reliable: true}
		link.Rushes = 1 << c.in
		at := clock.Time(time.Hour)
		s.Take(at, Demand{Seq: 1, Limit: unlimited, Need: Need{Class: AheadClass, Bytes: mib}})
		claim.Granted(at, "home/1", Grant{Seq: 1})
		grant := s.Plan(at, link)[0]
		grant.Down = true
		claim.Granted(at, "work/1", grant)

		r := Refresh{Memory: mib}
		r.Heard(claim.Status(at))
		p := commuting().works(0, 22, 1).Plan(now, 1, usual.OnTime, Situation{Free: true, Asleep: c.asleep})[0]
		require.Equal(t, c.goes, r.GoesAhead(now, p, 0), name)
	}
}
