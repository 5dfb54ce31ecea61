//go:build external

package audit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// Each edit replaces one of a ring of lines, so the revision decides the whole text, which spans several blocks.
const (
	lines    = 200
	lineSize = 64
)

func line(revision int) string { return fmt.Sprintf("%0*d\n", lineSize-1, revision) }

func textAt(revision int) string {
	text := make([]string, lines)
	for r := max(revision-lines, 0); r < revision; r++ {
		text[r%lines] = line(r + 1)
	}
	return strings.Join(text, "")
}

// notes are the revisions that bound what a desktop's notes may hold after a reboot.
type notes struct{ saved, sent int }

// A tab is a browser's connection to the desktop.
type tab struct {
	*notes
	conn     net.Conn
	socket   io.ReadWriter
	boot     string
	frame    int
	text     string
	loaded   bool
	revision int
}

// until reads messages until done holds.
func (t *tab) until(done func() bool) error {
	err := t.conn.SetDeadline(time.Now().Add(patience))
	for err == nil && !done() {
		err = t.read()
	}
	return err
}

func (t *tab) read() error {
	data, err := wsutil.ReadServerText(t.socket)
	if err != nil {
		return err
	}
	var m struct {
		Frame *struct {
			Number, Saved int
			Boot, Problem string
		}
		Part *struct {
			Revision int
			Text     string
			Last     bool
		}
		Applied int
	}
	if err := json.Unmarshal(data, &m); err != nil {
		return err
	}
	switch f := m.Frame; {
	case f != nil && f.Number >= t.frame && f.Boot == cmp.Or(t.boot, f.Boot) && f.Problem == "" && f.Saved <= t.sent:
		t.frame, t.boot, t.saved = f.Number, f.Boot, max(t.saved, f.Saved)
	case m.Part != nil && !t.loaded:
		t.text, t.loaded, t.revision = t.text+m.Part.Text, m.Part.Last, m.Part.Revision
	case m.Applied == t.revision+1:
		t.revision++
	default:
		return fmt.Errorf("after frame %d of boot %s, at revision %d: %.200s", t.frame, t.boot, t.revision, data)
	}
	return nil
}

// write opens the notes in a new boot, finds all that was ever shown as saved, and types until loading ends.
func (v *visitor) write(loading context.Context, conn net.Conn) error {
	dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP(http.Header{"Origin": {"http://localhost"}})}
	early, _, err := dialer.Upgrade(conn, &url.URL{Scheme: "ws", Host: "localhost", Path: "/socket"})
	if err != nil {
		return err
	}
	t := &tab{notes: &v.notes, conn: conn, socket: struct {
		io.Reader
		io.Writer
	}{cmp.Or(early, bufio.NewReader(conn)), conn}}
	if err := t.until(func() bool { return t.loaded }); err != nil {
		return err
	}
	if t.revision < t.saved || t.revision > t.sent || t.text != textAt(t.revision) {
		v.broken("notes", "%s: want a revision from %d to %d, got %d as %.200q", v.name, t.saved, t.sent, t.revision, t.text)
	} else if t.saved > 0 {
		v.note("notes survived", "%s: %d was saved, and %d found", v.name, t.saved, t.revision)
	}
	for rest(loading, 30*time.Millisecond) {
		base := t.revision
		t.sent = max(t.sent, base+1)
		edit := fmt.Appendf(nil, `{"base":%d,"at":%d,"remove":%d,"insert":%q}`, base, base%lines*lineSize, min(base/lines, 1)*lineSize, line(base+1))
		if err := wsutil.WriteClientText(conn, edit); err != nil {
			return err
		}
		if err := t.until(func() bool { return t.revision > base }); err != nil {
			return err
		}
		v.note("edit", "%s: %d, with %d saved", v.name, t.revision, t.saved)
	}
	return t.until(func() bool { return t.saved >= t.revision })
}

// reread reboots the desktop, so that its last save is read back too. loading has ended.
func (v *visitor) reread(ctx, loading context.Context) {
	c := v.connect(v.site)
	_, err := c.StopDesktop(ctx, &apiv1.StopDesktopRequest{Name: v.name})
	require.NoError(v.t, err)
	_, err = c.StartDesktop(ctx, &apiv1.StartDesktopRequest{Name: v.name})
	require.NoError(v.t, err)
	require.NoError(v.t, eventually(ctx, func(ctx context.Context) error {
		conn, err := v.session.Dial(ctx, "web")
		if err != nil {
			return err
		}
		defer conn.Close()
		return v.write(loading, conn)
	}))
}
