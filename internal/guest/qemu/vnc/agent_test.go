package vnc

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// The agent's kinds of message.
const agentClipboard, agentCapabilities, agentGrab, agentRequest, agentRelease = 4, 6, 7, 8, 9

// An agentRig has a guest with an agent.
type agentRig struct {
	*rig
	told []byte // to that agent
}

func newAgentRig(t testing.TB, encodings ...int32) *agentRig {
	r := &agentRig{rig: newRig(t)}
	agent, err := vdagent.New(new(vdagent.State))
	require.NoError(t, err)
	t.Cleanup(func() { agent.Close() })
	r.relay.Agent, r.relay.Transfers = agent, new(Transfers)
	r.server.still.Store(true)
	r.guestSays(agentCapabilities, little(1, 1<<5))
	r.open(encodings...)
	return r
}

func little(words ...uint32) []byte {
	encoded, _ := binary.Append(nil, le, words)
	return encoded
}

func (r *agentRig) guestSays(kind uint32, body []byte) {
	data := append(little(1, uint32(20+len(body)), 1, kind, 0, 0, uint32(len(body))), body...)
	for agent := r.relay.Agent; len(data) > 0; agent.Step(time.Now()) {
		n, _ := unix.Write(int(agent.Theirs.Fd()), data)
		data = data[max(n, 0):]
	}
}

func (r *agentRig) guestHears(part []byte) {
	r.until(func() bool {
		buffer := make([]byte, 1024)
		r.relay.Agent.Step(time.Now())
		n, _ := unix.Read(int(r.relay.Agent.Theirs.Fd()), buffer)
		r.told = append(r.told, buffer[:max(n, 0)]...)
		return bytes.Contains(r.told, part)
	})
}

func (r *agentRig) moveOn() {
	old := r.relay
	r.move(r.size)
	r.relay.Agent, r.relay.Transfers = old.Agent, old.Transfers
}

// sendCut sends what a server would.
func (r *agentRig) sendCut(message []byte) { r.send(uint8(cutText), message[1:]) }

var ourCaps = extendedCut(clipboardCaps|clipboardRequest|clipboardNotify|clipboardProvide, make([]byte, 4))

func TestAPasteWaitsForTheGuestToHaveTheOfferAndOutlivesAMove(t *testing.T) {
	r := newAgentRig(t, extendedClipboard)
	r.expect(ourCaps)
	r.sendCut(extendedCut(clipboardNotify, nil))
	r.turn()
	r.relay.Agent.Offer(time.Now().Add(time.Hour)) // so that no delay of the test passes for one of the agent
	r.send(keyAt(0x2f, true))
	r.guestHears(little(agentRequest, 0, 0, 4))
	require.NotEmpty(t, r.input)
	r.guestSays(agentClipboard, little(0))
	r.until(func() bool { return len(r.input) == 0 })

	r.guestSays(agentRequest, little(1))
	r.expect(extendedCut(clipboardRequest, nil))
	answer := cut([]byte("naïve\n語"), true)
	r.sendCut(answer[:15])
	r.turn()
	r.moveOn()
	r.send(answer[15:])
	r.guestHears([]byte("naïve\n語"))
}

func TestALongCopyOutlivesAMove(t *testing.T) {
	noise := make([]byte, vdagent.MaxText/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	text := hex.AppendEncode(nil, noise)
	r := newAgentRig(t, extendedClipboard)
	r.guestSays(agentGrab, little(1))
	r.guestSays(agentClipboard, append(little(1), text...))
	r.expect(ourCaps, extendedCut(clipboardNotify, nil))
	r.sendCut(extendedCut(clipboardRequest, nil))
	r.send(uint8(updateRequest), false, [4]byte{}, r.size)
	var head struct{ Kind, Length, Flags int32 }
	r.receive(&head)
	r.moveOn()
	packed := make([]byte, -head.Length-4)
	r.receive(packed)
	require.Equal(t, append(text, 0), unpack(packed))
	r.expect(ourCaps)
	require.Equal(t, r.server.picture(r.format), r.update(func(int) {}))
}

func TestAPlainViewerSharesLatin1(t *testing.T) {
	r := newAgentRig(t)
	r.guestSays(agentGrab, little(1))
	r.guestSays(agentClipboard, append(little(1), "ü語"...))
	r.expect([4]byte{serverCutText}, uint32(2), []byte("\xfc?"))
	r.send([4]byte{cutText}, uint32(4), []byte("caf\xe9"))
	r.turn()
	r.guestSays(agentRequest, little(1))
	r.guestHears([]byte("café"))
}

func TestAViewersSizeGoesToTheGuest(t *testing.T) {
	r := newAgentRig(t, copyEncoding, extendedSize)
	r.look(func(int) {})
	r.send([2]byte{setDesktopSize}, size{1366, 700}, [18]byte{1})
	r.guestHears(little(700, 1360))
	r.moveOn()
	r.look(func(int) {})
	require.Equal(t, []any{[2]uint16{0, 0}, [2]uint16{1, 4}}, r.news)

	for window, want := range map[size][2]int{{390, 700}: {640, 1149}, {3840, 2160}: {1920, 1080}, {}: {640, 640}, {1, 65535}: {640, 1440}} {
		width, height := fit(window)
		require.Equal(t, want, [2]int{width, height})
	}
}

func TestNoStepToAnyScreenTakesOverHalfOfTheVideoMemory(t *testing.T) {
	for w := uint16(0); w < 8000; w += 13 {
		for h := uint16(0); h < 5000; h += 7 {
			if width, height := fit(size{w, h}); 4*(width+16)*height > 8<<20 {
				t.Fatalf("a window of %dx%d gets %dx%d", w, h, width, height)
			}
		}
	}
}

func FuzzCutText(f *testing.F) {
	f.Add(cut([]byte("text"), true)[8:])
	f.Fuzz(func(t *testing.T, body []byte) {
		r := newAgentRig(t)
		r.sendCut(extendedCut(clipboardNotify, nil))
		r.send([4]byte{cutText}, int32(-len(body)), body)
		require.Equal(t, r.server.picture(r.format), r.look(func(int) {}))
	})
}

func TestAViewersTextGoesWhenItIsWithdrawnOrItsViewerHasLeft(t *testing.T) {
	for name, end := range map[string]func(*agentRig){
		"withdrawn": func(r *agentRig) { r.sendCut(notice(vdagent.Nothing)) },
		"emptied":   func(r *agentRig) { r.send([4]byte{cutText}, uint32(0)) },
		"left": func(r *agentRig) {
			r.relay.typeahead.struck = time.Now().Add(time.Hour)
			r.relay.Sweep()
			r.relay.Sweep()
			require.True(t, r.relay.Agent.Offered(), "its last paste may still need the text")
			r.relay.withdrawAt = time.Now().Add(-time.Second)
			r.relay.Sweep()
		},
	} {
		r := newAgentRig(t)
		r.send([4]byte{cutText}, uint32(6), []byte("secret"))
		r.guestHears(little(agentGrab, 0, 0, 4))
		end(r)
		r.guestHears(little(agentRelease, 0, 0, 0))
		r.guestSays(agentCapabilities, little(1, 1<<5))
		r.guestSays(agentRequest, little(1))
		r.guestHears(little(agentClipboard, 0, 0, 4, 0))
		require.NotContains(t, string(r.told), "secret", name)
	}
}

func TestTheGuestsTextGoesWhenItIsReleasedOrItsAgentStartsAgain(t *testing.T) {
	for kind, body := range map[uint32][]byte{agentRelease: nil, agentCapabilities: little(1, 1<<5)} {
		r := newAgentRig(t, extendedClipboard)
		r.guestSays(agentGrab, little(1))
		r.guestSays(agentClipboard, append(little(1), "secret"...))
		r.expect(ourCaps, notice(vdagent.Text))
		r.guestSays(kind, body)
		r.sendCut(extendedCut(clipboardRequest, nil))
		r.expect(notice(vdagent.Nothing))
		r.guestSays(agentGrab, little(2))
		r.expect(notice(vdagent.Other))
		text, _ := r.relay.Agent.Copied()
		require.Empty(t, text)
	}
}

func TestAnOfferThatComesWithAPasteYieldsToACopyThatItsViewerHasMissed(t *testing.T) {
	offer := extendedCut(clipboardNotify|afterCopyKey, nil)
	for _, format := range []uint32{1, 2} {
		r := newAgentRig(t, extendedClipboard)
		r.expect(ourCaps)
		for _, f := range r.relay.feeds {
			f.yielding = time.Now().Add(time.Hour) // so that no delay of the test passes for one of the guest
		}
		r.sendCut(offer)
		r.send(keyAt(0x2f, true))
		r.turn()
		require.Len(t, r.input, len(offer)+12, "the paste waits behind the offer")
		r.guestSays(agentGrab, little(format))
		r.until(func() bool { return len(r.input) == 0 })
		require.False(t, r.relay.Agent.Offered())

		r.guestSays(agentClipboard, append(little(1), "cut"...))
		r.expect(notice(r.relay.Agent.Content()))
		r.send([4]byte{cutText}, int32(-4), clipboardRequest)
		r.sendCut(extendedCut(clipboardNotify|afterClick, nil))
		r.until(r.relay.Agent.Offered)
	}
}

func TestAViewerThatAsksForALargeScreenIsNotShownTheStepToIt(t *testing.T) {
	r := newAgentRig(t, desktopSize, extendedSize)
	r.look(func(int) {})
	r.send([2]byte{setDesktopSize}, size{1920, 1080}, [18]byte{1})
	step := size{1936, vdagent.LeastHeight - 1}
	r.guestHears(little(uint32(step.Height), uint32(step.Width)))
	old := r.relay
	r.move(step)
	r.relay.Agent, r.relay.Transfers = old.Agent, old.Transfers
	r.look(func(int) {})
	openbug.Shows(t, "large-window-collapses", func(t openbug.T) { require.NotEqual(t, step, r.size) })
}
