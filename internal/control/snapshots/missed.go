package snapshots

import (
	"errors"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A scheduled snapshot is missed once it has been due for two periods, or for a time between these.
const soonestMissed, latestMissed = 30 * time.Second, 15 * time.Minute

// A delay is that of a scheduled snapshot which is due. It is zero while none is.
type delay struct {
	since clock.Time
	err   error // of the last try, if there has been one
}

// delayed follows a try that has failed, or with nil, one that could not begin.
func (c *curator) delayed(err error) {
	if c.record().RollingBack() || c.space.cramped() { // which an operator has ordered, or has an alarm for
		c.delay = delay{}
		return
	}
	if c.delay.since == 0 {
		c.delay.since = c.node.Now()
	}
	if err != nil && c.delay.err == nil {
		c.node.Log.Warn("cannot take a scheduled snapshot yet", "desktop", c.Name, "error", err)
	}
	if err != nil {
		c.delay.err = err
	}
}

// Missed returns the desktops whose scheduled snapshots this node keeps failing to take, each with the cause.
func (s *Shelf) Missed() map[string]string {
	missed, after := map[string]string{}, min(max(2*s.cfg.Schedule.Every, soonestMissed), latestMissed)
	for name, c := range s.curators {
		if c.over() || s.cfg.Schedule.Every == 0 || c.delay.since == 0 || s.node.Now().Sub(c.delay.since) < after {
			continue
		}
		if errno, ok := errors.AsType[syscall.Errno](c.delay.err); ok {
			missed[name] = errno.Error()
		} else if c.delay.err != nil {
			missed[name] = "its log says why"
		} else {
			missed[name] = "they wait for a disk"
		}
	}
	return missed
}
