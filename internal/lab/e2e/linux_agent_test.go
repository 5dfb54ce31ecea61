//go:build external

package e2e

import (
	"encoding/binary"
	"fmt"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
)

// The kinds of message of SPICE's agent.
const agentClipboard, agentCapabilities, agentGrab, agentRequest = 4, 6, 7, 8

// A shellAgent plays that agent from the console, since the small guest has no X server for the real one.
type shellAgent struct {
	*world
	guest *smallguest.Shell
}

func (w *world) playAgent(guest *smallguest.Shell) shellAgent {
	_, err := guest.Run("exec 3<>$(echo /dev/vport*p1); (dd bs=1 of=/tmp/told <&3 &)")
	require.NoError(w.t, err)
	a := shellAgent{w, guest}
	a.says(agentCapabilities, agentWords(1, 1<<5))
	return a
}

func agentWords(words ...uint32) string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, words) // they have a fixed size
	return string(encoded)
}

func (a shellAgent) says(kind uint32, body string) {
	_, err := a.guest.Run(fmt.Sprintf("echo %x | xxd -r -p >&3", agentWords(1, uint32(20+len(body)), 1, kind, 0, 0, uint32(len(body)))+body))
	require.NoError(a.t, err)
}

func (a shellAgent) hears(part string) {
	a.t.Helper()
	a.eventually(func(c *assert.CollectT) {
		told, err := a.guest.Run(`xxd -p /tmp/told | tr -d '\n'; echo`)
		assert.NoError(c, err)
		assert.Contains(c, told, fmt.Sprintf("%x", part))
	})
}
