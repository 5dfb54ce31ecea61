package qemu

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A guest that keeps its time by the HPET misses each whole turn of a leap, and nothing outside it can tell or mend that.
// So after a leap qemu-guest-agent, if the guest runs it, is asked to set the time from the real-time clock, which QEMU keeps right.
// The request has no time in it, so it does no harm however late it is read. The answer is never read.
const (
	setterPort = "org.qemu.guest_agent.0"
	setTime    = `{"execute":"guest-set-time"}` + "\n"
)

// remind waits for the steps that are still to come, which would put the guest ahead. A long silence of its own is a freeze of the node.
func (v *supervisor) remind(now clock.Time) {
	c := &v.catchUp
	c.leapt, c.seen = c.leapt || c.seen != 0 && now.Sub(c.seen) > hpetTurn/2, now
	if c.leapt && (v.time.lost < leastLoss || c.dial() == nil) {
		c.leapt = false
		_ = v.qemu.setter.SetWriteDeadline(time.Now().Add(time.Millisecond))
		_, _ = v.qemu.setter.Write([]byte(setTime)) // it fails if many are waiting already
	}
}
