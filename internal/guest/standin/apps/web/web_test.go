package web

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/apptest"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

func boot(disk []byte) *apptest.Machine { return apptest.Boot(App{}, 1<<20, disk) }

// usedDisk has what a base image left there.
func usedDisk() []byte { return bytes.Repeat([]byte{0xa5}, slots*slotSize) }

func all() bool { return true }

// A tab is the page's end of a WebSocket.
type tab struct {
	t        require.TestingT
	conn     *apptest.Conn
	text     string
	revision uint64
	parts    string
	branches []namedBranch
	frame    frame
	frames   int
	answers  int // whole texts, and edits that were applied
	farewell string
}

func open(t require.TestingT, m *apptest.Machine) *tab {
	b := &tab{t: t, conn: m.Dial()}
	status, _, rest := exchange(t, b.conn, upgrade("localhost", "http://localhost"))
	require.Equal(t, http.StatusSwitchingProtocols, status)
	b.hear(rest)
	return b
}

func (b *tab) read() *tab {
	b.hear(b.conn.Receive())
	return b
}

func (b *tab) hear(output []byte) {
	for r := bytes.NewReader(output); r.Len() > 0; {
		got, err := wsutil.ReadServerMessage(r, nil)
		require.NoError(b.t, err)
		if got[0].OpCode == ws.OpClose {
			_, b.farewell = ws.ParseCloseFrameData(got[0].Payload)
			return
		}
		var m message
		require.NoError(b.t, json.Unmarshal(got[0].Payload, &m))
		switch {
		case m.Frame != nil:
			b.frame = *m.Frame
			b.frames++
		case m.Part != nil:
			if b.parts = b.parts[:m.Part.Offset] + m.Part.Text; m.Part.Last {
				b.text, b.revision, b.branches = b.parts, m.Part.Revision, m.Part.Branches
				b.answers++
			}
		default:
			b.revision = m.Applied
			b.answers++
		}
	}
}

func masked(frames ...ws.Frame) (wire []byte) {
	for _, f := range frames {
		wire = append(wire, ws.MustCompileFrame(ws.MaskFrame(f))...)
	}
	return wire
}

func (b *tab) send(at, remove int, insert string) {
	payload, err := json.Marshal(edit{b.revision, at, remove, insert})
	require.NoError(b.t, err)
	b.conn.Send(masked(ws.NewTextFrame(payload)))
}

func (b *tab) write(text string) {
	b.send(len(b.text), 0, text)
	b.text += text
	b.read()
}

func TestNotesAreSavedOnlyOnceTheDiskHasAnswered(t *testing.T) {
	const text = "<script>\"\\\x00\ufeff\u2028 naïve 日本語 👩‍👩‍👧"
	m := boot(usedDisk())
	b := open(t, m)
	b.write(text)
	for range 3 {
		m.Tick(saveInterval)
		m.Move("downtown")
	}
	require.Less(t, b.read().frame.Saved, b.revision)
	disk := m.WriteBack(all)
	m.Tick(frameInterval)
	require.Equal(t, b.revision, b.read().frame.Saved)
	require.Equal(t, "downtown", b.frame.Site)
	require.Equal(t, 12.5, b.frame.RoundTripMs)

	m = boot(disk)
	m.Tick(frameInterval)
	after := open(t, m)
	require.Equal(t, text, after.text)
	require.Equal(t, b.revision, after.frame.Saved)
	require.NotEqual(t, b.frame.Boot, after.frame.Boot)
}

func TestARevisionThatIsMadeAgainAfterARecoveryIsOfAnotherBranch(t *testing.T) {
	save := func(m *apptest.Machine, text string) (frame, []byte) {
		b := open(t, m)
		b.write(text)
		m.Tick(saveInterval)
		disk := bytes.Clone(m.WriteBack(all))
		m.Tick(frameInterval)
		return b.read().frame, disk
	}
	m := boot(usedDisk())
	first, checkpoint := save(m, "old")
	m.Move("downtown")
	lost, _ := save(m, " new")
	again, disk := save(boot(checkpoint), "!")
	require.Equal(t, lost.Saved, again.Saved)
	require.NotEqual(t, lost.Branch, again.Branch)
	require.Equal(t, []namedBranch{{first.Branch, 1}, {again.Branch, 2}}, open(t, boot(disk)).branches, "they last through a reboot")

	m = boot(usedDisk())
	b := open(t, m)
	for range 2 * len(branches{}) {
		m.Move("downtown")
		b.write(strings.Repeat("<", partSize/2/len(branches{})))
	}
	require.Len(t, open(t, m).branches, len(branches{}), "the latest fit in a part, with the longest text")
}

func TestACrashLeavesAWholeTextNoOlderThanTheOneShownAsSaved(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := boot(usedDisk())
		b, texts := open(t, m), []string{""}
		some := func() bool { return rapid.Bool().Draw(t, "written") }
		t.Repeat(map[string]func(*rapid.T){
			"edit": func(t *rapid.T) {
				insert := strings.Repeat(rapid.StringN(1, 2, 4).Draw(t, "insert"), rapid.SampledFrom([]int{1, 1200}).Draw(t, "times"))
				kept := b.text
				if len(kept)+len(insert) > capacity || rapid.IntRange(0, 4).Draw(t, "clear") == 0 {
					kept = ""
				}
				b.send(0, len(b.text)-len(kept), insert)
				b.text = insert + kept
				texts = append(texts[:b.read().revision], b.text)
			},
			"tick": func(*rapid.T) {
				m.WriteBack(some)
				m.Tick(saveInterval)
				b.read()
			},
			"crash": func(t *rapid.T) {
				saved := b.frame.Saved
				m = boot(m.WriteBack(some))
				b = open(t, m)
				require.GreaterOrEqual(t, b.revision, saved)
				require.Equal(t, texts[b.revision], b.text)
			},
		})
	})
}

func TestTwoTornSavesDoNotMakeAWholeOne(t *testing.T) {
	tail := strings.Repeat("x", 3000)
	disk := usedDisk()
	for written, head := range []string{"lost", "next"} {
		m := boot(disk)
		m.WriteBack(all)
		b := open(t, m)
		require.Empty(t, b.text)
		b.write(head + tail)
		b.write(tail)
		m.Tick(saveInterval)
		block := -1
		disk = m.WriteBack(func() bool { block++; return block == written })
		require.Equal(t, 1, block)
	}
	require.Empty(t, open(t, boot(disk)).text)
}

func TestNotesThatCannotBeSavedSaySo(t *testing.T) {
	later := usedDisk()
	later[copy(later, slotMagic)] = slotVersion + 1
	for problem, disk := range map[string][]byte{"no disk": nil, "later version": later} {
		m := boot(disk)
		b := open(t, m)
		b.write("kept in memory")
		m.Tick(saveInterval)
		require.Contains(t, b.read().frame.Problem, problem)
		require.Zero(t, b.frame.Saved)
		require.Equal(t, disk, m.WriteBack(all))
	}
}

func TestAStaleEditIsIgnoredAndItsPageGetsTheText(t *testing.T) {
	m := boot(nil)
	writer, late := open(t, m), open(t, m)
	for len(writer.text) < capacity {
		writer.write(strings.Repeat("\x01", 2045) + "語")
		m.Tick(frameInterval)
	}
	late.send(0, 0, "stale")
	require.Equal(t, writer.text, late.read().text)
	require.Equal(t, writer.revision, late.revision)
	writer.write("one more")
	require.Equal(t, "the notes are full", writer.farewell)
}

func TestABadMessageEndsOnlyItsConnection(t *testing.T) {
	m := boot(nil)
	open(t, m).write("é")
	raw := func(f ws.Frame) func(*tab) { return func(b *tab) { b.conn.Send(masked(f)) } }
	for farewell, offend := range map[string]func(*tab){
		"the edit cuts a character":    func(b *tab) { b.send(1, 0, "a") },
		"the edit is outside the text": func(b *tab) { b.send(1, 2, "") },
		"the message is not an edit":   raw(ws.NewTextFrame([]byte("[]"))),
		"not a piece of an edit":       raw(ws.NewBinaryFrame(make([]byte, 25))),
		"the notes are full":           func(b *tab) { b.conn.Send(b.pieces(strings.Repeat("a", capacity+1))[0]) },
		"the message is too large":     raw(ws.NewTextFrame(make([]byte, service.MinBuffer))),
		"must be masked":               func(b *tab) { b.conn.Send(ws.MustCompileFrame(ws.NewTextFrame(nil))) },
	} {
		b := open(t, m)
		offend(b)
		require.Contains(t, b.read().farewell, farewell)
		require.True(t, b.conn.Closed())
	}
	require.Equal(t, "é", open(t, m).text)
}

func TestAPageThatDoesNotReadMissesFramesAndCanStillEdit(t *testing.T) {
	const ticks = 1000
	m := boot(nil)
	b := open(t, m)
	for range ticks {
		m.Tick(frameInterval)
	}
	b.send(0, 0, "a")
	require.Equal(t, "a", open(t, m).text)
	require.Less(t, b.read().frames, ticks)
	m.Tick(frameInterval)
	require.EqualValues(t, ticks+1, b.read().frame.Number)
}

func FuzzSocket(f *testing.F) {
	f.Add(masked(ws.NewFrame(ws.OpText, false, []byte(`{"insert":"é`)), ws.NewFrame(ws.OpContinuation, true, []byte(`\ud800"}`))))
	f.Add(masked(ws.NewPingFrame(nil), ws.NewTextFrame([]byte(`{"at":9223372036854775807,"remove":2}`)), ws.NewCloseFrame(nil)))
	f.Add(bytes.Join((&tab{t: f}).pieces(strings.Repeat("語", 3000)), nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		m := boot(nil)
		b := open(t, m)
		b.conn.Send(input)
		b.conn.CloseWrite()
		b.conn.Receive()
		require.True(t, b.conn.Closed())
		require.True(t, utf8.Valid(openNotes(m).text()))
	})
}

func FuzzSlot(f *testing.F) {
	slot := make([]byte, slotSize)
	f.Add(slot[:encodeSlot(slot, 7, []byte("notes"))])
	f.Fuzz(func(t *testing.T, start []byte) {
		slot, again := make([]byte, slotSize), make([]byte, slotSize)
		copy(slot, start)
		if revision, text, err := decodeSlot(slot); err == nil {
			end := encodeSlot(again, revision, text)
			require.Equal(t, slot[:end], again[:end])
		}
	})
}
