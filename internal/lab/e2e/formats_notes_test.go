//go:build long || external

package e2e

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
)

const storedNotes = "Größe: 42\nsaved by an earlier release"

// recordNotesAndADeletion adds bob, a stand-in that has formatted its disk and saved notes, and carol, who is deleted.
func (w *world) recordNotesAndADeletion(image, content []byte) {
	w.createStored("carol", "cy", image, content)
	w.must("desktop", "delete", "carol", "--keep", "36500d")

	w.must("image", "import", w.write("roomy.raw", append(image, make([]byte, 8<<20)...)), "--name", "roomy", "--site", "west")
	quiet := w.write("quiet.toml", []byte("dirty_mib_s = 0\noverlay_mib = 0.01\ndisk_write_kib_s = 0"))
	w.must("desktop", "create", "bob", "--image", "roomy", "--site", "west", "--memory", "8MiB", "--workload", quiet, "--user", "bo")
	socket := w.openNotes("bob", "bo")
	socket.text()
	require.NoError(w.t, wsutil.WriteClientText(socket, fmt.Appendf(nil, `{"base":0,"at":0,"remove":0,"insert":%q}`, storedNotes)))
	for saved := 0; saved == 0; {
		saved = socket.next().Frame.Saved
	}
}

func (w *world) openNotesAndADeletion(content []byte) {
	require.Equal(w.t, storedNotes, w.openNotes("bob", "bo").text())

	require.Contains(w.t, w.must("desktop", "deleted"), "carol")
	require.Contains(w.t, w.must("events", "--subject", "carol"), "desktop.delete")
	w.must("desktop", "restore", "carol")
	w.desktop("carol").open(content).compare()
}

// A notesSocket is the WebSocket of a stand-in's page.
type notesSocket struct {
	*world
	io.Reader
	io.Writer
}

type notesMessage struct {
	Frame struct{ Saved int }
	Part  struct {
		Text string
		Last bool
	}
}

func (w *world) openNotes(name, user string) notesSocket {
	shell, _ := w.issue(user, desk)
	conn := shell.connect(name, "--follow=false", "--service", "web").open()
	dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP(http.Header{"Origin": {"http://localhost"}})}
	early, _, err := dialer.Upgrade(conn, &url.URL{Scheme: "ws", Host: "localhost", Path: "/socket"})
	require.NoError(w.t, err)
	return notesSocket{w, cmp.Or(early, bufio.NewReader(conn)), conn}
}

func (s notesSocket) next() (m notesMessage) {
	data, err := wsutil.ReadServerText(s)
	require.NoError(s.t, err)
	require.NoError(s.t, json.Unmarshal(data, &m))
	return m
}

// text reads the notes, which come first.
func (s notesSocket) text() (text string) {
	for m := (notesMessage{}); !m.Part.Last; text += m.Part.Text {
		m = s.next()
	}
	return text
}
