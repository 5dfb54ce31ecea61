package day

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A sleeper wakes at so many bytes of memory a second from its disk, and if it has been loaded ahead. For 8 GiB that is 5 s, and 1 s.
const wakeRate, loadedWakeRate = 8 << 30 / 5, 8 << 30

// A sleeper is what a host keeps, to put a user's desktop to sleep and to wake it.
type sleeper struct {
	vigil    policy.Vigil
	alarm    timer // for whichever of those comes next
	slept    clock.Time
	caughtUp timer
}

// keepVigil sets the alarm as the policy says.
func (u *user) keepVigil() {
	w := u.world
	u.vigil.Booted = u.situation.Booted
	at, act := u.routine.SleepsAt(w.scale, u.vigil), u.sleep
	if u.situation.Asleep {
		at, act = u.routine.WakesAt(w.wall(), u.vigil.Booted), u.wake
	}
	if u.alarm.stop(); !at.IsZero() {
		u.alarm.set(w, at.Sub(w.wall()), act)
	}
}

func (u *user) booted() {
	u.vigil.Since = u.world.wall()
	u.keepVigil()
}

func (u *user) sleep() {
	if !u.stopped {
		u.slept = u.world.now
		u.setAsleep(true)
	}
}

func (u *user) wake() {
	w := u.world
	if !u.situation.Asleep {
		return
	}
	from, _ := u.routine.LoadedAhead(w.wall(), w.scale)
	u.ready, u.vigil.Since = w.now.Add(u.wakingTime(!from.IsZero() && !from.After(w.wall()))), w.wall()
	if w.now.Sub(u.slept) > w.scale.Clock(policy.DayTime(scenario.LongSleep)) {
		length := w.scale.Clock(policy.DayTime(scenario.WakingFor))
		u.waking, u.vigil.Until = true, w.wall().Add(length)
		u.caughtUp.set(w, length, func() {
			u.waking = false
			u.use(u.inUse)
		})
	}
	u.setAsleep(false)
}

func (u *user) setAsleep(asleep bool) {
	u.use(u.inUse)
	u.state.still, u.situation.Asleep = asleep, asleep
	u.noteRun()
	u.keepVigil()
	u.aim()
}

func (u *user) wakingTime(loaded bool) time.Duration {
	if loaded {
		return policy.OnLink(u.memory, loadedWakeRate)
	}
	return policy.OnLink(u.memory, wakeRate)
}
