package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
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
	socket   io.ReadWriter
	boot     string
	frame    int
	text     string
	loaded   bool
	revision int
}

// openTab loads the notes, and logs what it finds.
func (d *desktop) openTab(c *conversation) (*tab, error) {
	dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP(http.Header{"Origin": {"http://localhost"}})}
	early, _, err := dialer.Upgrade(c, &url.URL{Scheme: "ws", Host: "localhost", Path: "/socket"})
	if err != nil {
		return nil, err
	}
	found := history.Notes{Desktop: d.Name, Saved: d.notes.saved, Sent: d.notes.sent}
	t := &tab{notes: &d.notes, socket: struct {
		io.Reader
		io.Writer
	}{cmp.Or(early, c.replies), c}}
	if err := t.until(func() bool { return t.loaded }); err != nil {
		return nil, err
	}
	found.At, found.Found, found.Intact = history.Now(), t.revision, t.text == textAt(t.revision)
	d.Log.Add(found)
	return t, nil
}

// until reads messages until done holds.
func (t *tab) until(done func() bool) (err error) {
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
	err = json.Unmarshal(data, &m)
	switch f := m.Frame; {
	case err != nil:
		return fmt.Errorf("%w: %w", errBadReply, err)
	case f != nil && f.Number >= t.frame && f.Boot == cmp.Or(t.boot, f.Boot) && f.Problem == "" && f.Saved <= t.sent:
		t.frame, t.boot, t.saved = f.Number, f.Boot, max(t.saved, f.Saved)
	case m.Part != nil && !t.loaded:
		t.text, t.loaded, t.revision = t.text+m.Part.Text, m.Part.Last, m.Part.Revision
	case m.Applied == t.revision+1:
		t.revision++
	default:
		return fmt.Errorf("%w: after frame %d of boot %s, at revision %d: %.200s", errBadReply, t.frame, t.boot, t.revision, data)
	}
	return nil
}

func (t *tab) edit(*history.Exchange) error {
	base := t.revision
	t.sent = max(t.sent, base+1)
	edit := fmt.Appendf(nil, `{"base":%d,"at":%d,"remove":%d,"insert":%q}`, base, base%lines*lineSize, min(base/lines, 1)*lineSize, line(base+1))
	if err := wsutil.WriteClientText(t.socket, edit); err != nil {
		return err
	}
	return t.until(func() bool { return t.revision > base })
}

// typeNotes opens the notes of a new boot, types until ctx ends, and then waits for them to be saved.
func (d *desktop) typeNotes(ctx context.Context, c *conversation) {
	var t *tab
	alive := c.exchange(func(*history.Exchange) (err error) {
		t, err = d.openTab(c)
		return err
	})
	for alive && rig.Rest(ctx, 30*time.Millisecond) {
		alive = c.exchange(t.edit)
	}
	if alive {
		c.exchange(func(*history.Exchange) error { return t.until(func() bool { return t.saved >= t.revision }) })
	}
}

// reread reboots the desktop, and opens its notes.
func (d *desktop) reread(ctx context.Context) {
	err := errors.Join(d.Ask(ctx, "desktop", "stop", d.Name).Failure(), d.Ask(ctx, "desktop", "start", d.Name).Failure())
	if err == nil {
		err = rig.Eventually(ctx, func(context.Context) error {
			c, err := d.dial(d.services[history.Web], history.Web)
			if err != nil {
				return err
			}
			defer c.Close()
			defer time.AfterFunc(rig.Patience, func() { c.Close() }).Stop()
			_, err = d.openTab(c)
			return err
		})
	}
	if err != nil {
		d.Log.Fail(history.SavedNotes, d.Name, "they could not be opened after a stop and a start: %v", err)
	}
}
