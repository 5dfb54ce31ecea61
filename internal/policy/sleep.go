package policy

import "time"

// This file says when an idle desktop sleeps, when it wakes by itself, and when its memory is loaded ahead of its user.
// A connection or an order always wakes it, and needs no decision.

// A sleeper is loaded for so long either side of a time at which its user is likely to come.
const loadedWithin = 45 * Minute

// A Vigil is what a desktop's host knows that may keep it awake, besides its Routine.
type Vigil struct {
	After DayTime // the operator's sleep_after; zero if it never sleeps

	// Busy says that somebody is connected, or that it has an open flow or a busy processor.
	Busy bool

	Since  time.Time // when it was last busy, woke or booted
	Until  time.Time // for which it has been told to stay awake; zero if it has not
	Booted time.Time // as in a Situation
}

// SleepsAt returns when a desktop that is awake should go to sleep if nothing changes, which may have passed. It is zero if it should stay awake.
// Its host asks again whenever the routine or the vigil changes.
func (r *Routine) SleepsAt(scale Scale, v Vigil) time.Time {
	if v.After <= 0 || v.Busy {
		return time.Time{}
	}
	at := later(v.Since.Add(scale.Clock(v.After)), v.Until)
	if r.awaitsReboot(v.Booted) && !at.Before(r.Reboot.From) {
		return later(at, r.Reboot.Until)
	}
	return at
}

// WakesAt returns when a sleeper should wake for a scheduled reboot, which may have passed. It is zero if it may sleep on.
func (r *Routine) WakesAt(now, booted time.Time) time.Time {
	if r.awaitsReboot(booted) && now.Before(r.Reboot.Until) {
		return r.Reboot.From
	}
	return time.Time{}
}

func (r *Routine) awaitsReboot(booted time.Time) bool { return booted.Before(r.Reboot.From) }

// LoadedAhead returns the present or next span in which a sleeper's memory should be held ready, if its host has the room. Both are zero if there is none.
// Its user is expected when they began a use a week before, or a day before until a week is known, and otherwise when the sheet says.
func (r *Routine) LoadedAhead(now time.Time, scale Scale) (from, until time.Time) {
	margin, period := scale.Clock(loadedWithin), scale.Clock(daysOfWeek*Day)
	if len(r.Uses) > 0 && now.Sub(r.Uses[0].From.Time()) < period-margin {
		period = scale.Clock(Day)
	}
	for _, u := range r.Uses {
		if at := u.From.Time().Add(period); u.Until > u.From && at.Add(margin).After(now) && at.Add(-margin).After(r.lastUsed()) {
			return at.Add(-margin), at.Add(margin)
		}
	}
	if leaves := r.Commute.LeavesHome; leaves > 0 {
		at := scale.next(leaves, now.Add(-margin))
		return at.Add(-margin), at.Add(margin)
	}
	return from, until
}

// next returns the first time from t on at which it is so long since midnight in UTC.
func (s Scale) next(sinceMidnight DayTime, t time.Time) time.Time {
	day := s.Clock(Day)
	return t.Add(((s.Clock(sinceMidnight)-time.Duration(t.UnixNano()))%day + day) % day)
}
