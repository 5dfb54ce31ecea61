package qemu

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// A guest that keeps its time by the HPET misses each whole turn of a leap, and nothing outside it can tell or mend that.
// So after a leap qemu-guest-agent, if the guest runs it, is asked the time, and is told it if it is behind.
// The question does no harm however late it is read, and an agent that has just answered will soon read what follows.
const (
	setterPort = "org.qemu.guest_agent.0"
	getTime    = `{"execute":"guest-get-time"}` + "\n"
	setTime    = `{"execute":"guest-set-time","arguments":{"time":%d}}` + "\n"

	// leastBehind is more than a busy agent takes to answer. To set a clock that is right would put it back by about as much.
	leastBehind = 10 * time.Second
)

// remind waits for the steps that are still to come, which would put the guest ahead. A long silence of its own is a freeze of the node.
func (v *supervisor) remind(now clock.Time) {
	c := &v.catchUp
	c.leapt, c.seen = c.leapt || c.seen != 0 && now.Sub(c.seen) > hpetTurn/2, now
	if c.leapt && (v.time.lost < leastLoss || c.dial() == nil) {
		c.leapt = false
		go func() { _, _ = io.WriteString(v.qemu.setter, getTime) }() // it fails only as QEMU ends
	}
}

// correct tells an agent the time after each answer that is behind, until QEMU ends or the agent sends a line that is too long.
func correct(agent io.ReadWriter, now func() time.Time) {
	for lines := bufio.NewScanner(agent); lines.Scan(); {
		var answer struct{ Return *int64 }
		if json.Unmarshal(lines.Bytes(), &answer) == nil && answer.Return != nil && now().Sub(time.Unix(0, *answer.Return)) > leastBehind {
			_, _ = fmt.Fprintf(agent, setTime, now().UnixNano())
		}
	}
}
