package web

import (
	"encoding/binary"
	"encoding/json"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// pieces returns the messages of an edit that replaces all of the tab's text.
func (b *tab) pieces(text string) (all [][]byte) {
	const size = 8000
	for at := 0; at < len(text); at += size {
		head, err := binary.Append(nil, binary.BigEndian, piece{b.revision, 0, uint32(len(b.text)), uint32(at), uint32(len(text))})
		require.NoError(b.t, err)
		require.False(b.t, json.Valid(head[:1]), "which an earlier release would apply")
		all = append(all, masked(ws.NewBinaryFrame(append(head, text[at:min(at+size, len(text))]...))))
	}
	return all
}

func (b *tab) sendAll(pieces [][]byte) *tab {
	for _, p := range pieces {
		b.conn.Send(p)
	}
	return b.read()
}

func TestALongEditTakesEffectOnlyWithItsLastPiece(t *testing.T) {
	for _, disk := range [][]byte{usedDisk(), nil} {
		m, long := boot(disk), strings.Repeat("語", capacity/3)
		closed := open(t, m)
		closed.write("before")
		m.Tick(saveInterval)
		pieces := closed.pieces(long)
		closed.sendAll(pieces[:len(pieces)-1]).conn.CloseWrite()
		m.Tick(stageHeldFor)
		b := open(t, m)
		require.Equal(t, "before", b.text)
		if disk != nil {
			require.Equal(t, "before", open(t, boot(m.WriteBack(all))).text)
		}

		b.sendAll(pieces[:2])
		m.Move("downtown")
		require.EqualValues(t, 2, b.sendAll(pieces[2:]).revision)
		require.Equal(t, long, open(t, m).text)
	}
}

// Each tab sends its own text until that has been applied, while saves, moves and the other's pieces come between.
func TestLongEditsThatCrossAreNeverMixed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := boot(usedDisk())
		texts := []string{strings.Repeat("a", 20000), strings.Repeat("b", 30000), ""}
		tabs, unsent := []*tab{open(t, m), open(t, m)}, make([][][]byte, 2)
		send := func(i int) {
			b := tabs[i]
			if len(unsent[i]) == 0 {
				unsent[i] = b.pieces(texts[i])
			}
			b.conn.Send(unsent[i][0])
			if unsent[i] = unsent[i][1:]; len(unsent[i]) == 0 {
				b.text = texts[i] // unless it is sent another
				require.NotZero(t, b.read().answers, "an edit that has no answer would wait for ever")
				b.answers = 0
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) { send(rapid.IntRange(0, 1).Draw(t, "tab")) },
			"save": func(*rapid.T) { m.WriteBack(all); m.Tick(saveInterval) },
			"wait": func(*rapid.T) { m.Tick(stageHeldFor) },
			"move": func(*rapid.T) { m.Move("downtown") },
			"": func(t *rapid.T) {
				require.Contains(t, texts, string(openNotes(m).text()))
				require.Contains(t, texts, string(openNotes(boot(m.WriteBack(func() bool { return false }))).text()))
			},
		})
	})
}

func TestALongEditThatHasBegunIsNotDisplaced(t *testing.T) {
	m := boot(nil)
	first, second := open(t, m), open(t, m)
	long := strings.Repeat("a", 20000)
	pieces := first.pieces(long)
	first.sendAll(pieces[:1])
	require.Zero(t, second.sendAll(second.pieces(strings.ToUpper(long))).revision)
	require.EqualValues(t, 1, first.sendAll(pieces[1:]).revision)
	require.Equal(t, long, open(t, m).text)
}
