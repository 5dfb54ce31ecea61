//go:build external

package e2e

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// The kinds of message of SPICE's agent.
const agentClipboard, agentCapabilities, agentGrab, agentRequest, agentRelease = 4, 6, 7, 8, 9

func TestTheClipboardWorksBothWaysAcrossMoves(t *testing.T) {
	const clientCut, serverCut, utf8 = 6, 3, 1
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	agent := g.playAgent(g.login())
	viewer := newVNC(g.user.connect(g.name, "--follow=false", "--service", "vnc").open())
	viewer.send([4]byte{clientCut}, uint32(6), []byte("caf\xe9 1"))
	agent.hears(agentWords(agentGrab))
	agent.hears(agentWords(agentRequest))
	agent.says(agentClipboard, agentWords(0)) // it has no text of its own, so the grab has taken effect
	move(g.desktop, south)
	agent.says(agentRequest, agentWords(utf8))
	agent.hears("café 1")

	move(g.desktop, west)
	agent.says(agentGrab, agentWords(utf8))
	agent.says(agentClipboard, agentWords(utf8)+"café 2")
	var cut struct {
		Kind   [4]byte
		Length uint32
		Text   [6]byte
	}
	viewer.receive(&cut)
	require.NoError(t, viewer.err)
	require.Equal(t, []any{uint8(serverCut), "caf\xe9 2"}, []any{cut.Kind[0], string(cut.Text[:])})
}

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

// saysMuch is says for a body that goes on with some letters, a multiple of 2 KiB.
func (a shellAgent) saysMuch(kind uint32, head string, letters int) {
	const chunk = 2 << 10
	_, err := a.guest.Run(fmt.Sprintf("echo %x | xxd -r -p >&3; { echo %x | xxd -r -p; head -c %d /dev/zero | tr '\\0' x; } >/tmp/chunk; for i in $(seq %d); do cat /tmp/chunk >&3; done",
		agentWords(1, uint32(20+len(head)), 1, kind, 0, 0, uint32(len(head)+letters))+head, agentWords(1, chunk), chunk, letters/chunk))
	require.NoError(a.t, err)
}
