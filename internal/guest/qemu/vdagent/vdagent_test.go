package vdagent

import (
	"bytes"
	"image"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A rig is a guest. It is moved after each time that it has read or written pace bytes.
type rig struct {
	testing.TB
	*Agent
	pace  int
	now   time.Time
	ear   port
	heard [][]byte
}

func newRig(t testing.TB, pace int, can uint32) *rig {
	agent, err := New(new(State))
	require.NoError(t, err)
	r := &rig{TB: t, Agent: agent, pace: pace, now: time.Unix(1, 0), ear: port{portState: new(portState)}}
	t.Cleanup(func() { r.Close() })
	r.say(capabilities, words(1, can|copiesOnDemand))
	r.expect(capabilities, words(0, setsMonitors|replies|copiesOnDemand))
	return r
}

func (r *rig) move() {
	r.TakeBack()
	r.Save()
	require.NoError(r, r.Close())
	var err error
	r.Agent, err = New(r.state)
	require.NoError(r, err)
	r.Arrive(r.now)
	r.Step(r.now)
}

// framed is as Linux's agent sends a message, in one chunk.
func framed(kind uint32, body []byte) []byte {
	return append(words(clientPort, uint32(messageHead+len(body)), protocol, kind, 0, 0, uint32(len(body))), body...)
}

func (r *rig) say(kind uint32, body []byte) { r.write(framed(kind, body)) }

func (r *rig) write(data []byte) {
	for ; len(data) > 0; r.move() {
		data = data[moved(unix.Write(r.port.theirs, data[:min(len(data), r.pace)])):]
	}
}

func (r *rig) expect(kind uint32, body []byte) {
	r.Helper()
	for buffer, idle := make([]byte, r.pace), 0; len(r.heard) == 0; r.move() {
		n := moved(unix.Read(r.port.theirs, buffer))
		if idle++; n > 0 {
			idle = 0
		}
		require.Less(r, idle, 5, "nothing comes")
		require.NoError(r, r.ear.parse(buffer[:n], func(kind uint32, body []byte) { r.heard = append(r.heard, append(words(kind), body...)) }))
	}
	require.True(r, bytes.Equal(append(words(kind), body...), r.heard[0]), "%.60q", r.heard[0])
	r.heard = r.heard[1:]
}

func text(s string) []byte { return append(words(textFormat), s...) }

func (r *rig) copy(s string) string {
	r.say(grab, words(2, textFormat))
	r.expect(request, words(textFormat))
	r.say(clipboard, text(s))
	copied, serial := r.Copied()
	require.NotZero(r, serial)
	return string(copied)
}

func TestTheClipboardSurvivesAMoveAtEveryByte(t *testing.T) {
	for pace, content := range map[int]string{1: "naïve\n語", 1 << 20: strings.Repeat("0123456789", MaxText/10)} {
		r := newRig(t, pace, 0)
		require.Equal(t, content, r.copy(content))

		r.Offer(r.now)
		r.expect(grab, words(textFormat))
		r.expect(request, words(textFormat))
		require.True(t, r.Offering(r.now))
		require.False(t, r.Offering(r.now.Add(confirmWithin)))
		r.say(clipboard, words(noFormat))
		require.False(t, r.Offering(r.now) || r.Wants())
		r.say(request, words(textFormat))
		require.True(t, r.Wants())
		r.Provide([]byte(content))
		r.expect(clipboard, text(content))
		_, serial := r.Copied()
		require.Zero(t, serial, "one user's text is not passed to another")
	}
}

func TestATextThatIsTooLongCountsAsEmpty(t *testing.T) {
	r := newRig(t, 1<<20, 0)
	for _, length := range []int{MaxText + 1, 3 * MaxText} {
		require.Equal(t, "older", r.copy("older"))
		require.Empty(t, r.copy(strings.Repeat("x", length)))
	}
}

func TestLinesEndAsTheGuestHasThem(t *testing.T) {
	r := newRig(t, 100, endsLinesInCRLF)
	require.Equal(t, "a\nb", r.copy("a\r\nb\x00"))
	r.Offer(r.now)
	r.Provide([]byte("a\nb\r\n"))
	r.say(request, words(textFormat))
	r.expect(grab, words(textFormat))
	r.expect(request, words(textFormat))
	r.expect(clipboard, text("a\r\nb\r\n"))
}

func TestAnAgentThatFollowsOneThatDiedIsToldTheSize(t *testing.T) {
	r := newRig(t, 100, 0)
	r.Resize(image.Pt(1280, 700), image.Pt(1024, 600))
	r.expect(monitors, words(1, 0, 700, 1280, 32, 0, 0))
	r.write(framed(clipboard, make([]byte, 1000))[:50])
	r.now = r.now.Add(2 * abandonedAfter)
	moved(unix.Write(r.port.theirs, framed(capabilities, words(1, copiesOnDemand))))
	r.Step(r.now)
	r.expect(capabilities, words(0, setsMonitors|replies|copiesOnDemand))
	r.expect(monitors, words(1, 0, 700, 1280, 32, 0, 0))
}

func TestEachStepToALargeScreenShrinksOneSide(t *testing.T) {
	r := newRig(t, 100, 0)
	r.Resize(image.Pt(1920, 1080), image.Pt(1280, 800))
	r.expect(monitors, words(1, 0, 799, 1936, 32, 0, 0))
	r.expect(monitors, words(1, 0, 1080, 1920, 32, 0, 0))
	r.Resize(image.Pt(2048, 1000), image.Pt(1920, 1080))
	r.expect(monitors, words(1, 0, 1000, 2048, 32, 0, 0))
}

func FuzzGuest(f *testing.F) {
	f.Add(slices.Concat(words(1, 0), framed(grab, words(textFormat)), framed(clipboard, text("a")), framed(request, nil), framed(capabilities, nil)))
	f.Fuzz(func(t *testing.T, said []byte) {
		r := newRig(t, 37, 0)
		r.write(said)
		copied, _ := r.Copied()
		require.LessOrEqual(t, len(copied), len(said))
	})
}
