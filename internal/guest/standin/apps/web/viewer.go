package web

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

const (
	frameInterval = 20 * time.Millisecond

	// partSize is small enough for a part to fit in a connection even if JSON makes six bytes of each.
	partSize = 2048

	// reserve is the room that frames and parts leave for the answer to a message from the page.
	reserve = 256
)

// viewerState is a connection's State.
type viewerState struct {
	Upgraded bool   // to a WebSocket
	Revision uint64 // of the text that the page has, or is being sent
	Sent     uint32 // bytes of that text
	Whole    bool   // the last part has been sent
	Frame    int64  // the last that was due
	Staging  uint64 // the stage's serial, if a long edit has begun there
}

// A viewer is a browser's connection.
type viewer struct {
	viewerState
	conn service.Conn
}

func openViewer(c service.Conn) *viewer {
	v := &viewer{conn: c}
	decode(c.State(), &v.viewerState)
	return v
}

func (v *viewer) store() { encode(v.conn.State(), &v.viewerState) }

// serve acts on the page's next message, if that has arrived whole.
func (v *viewer) serve(n *notes) {
	if v.conn.Room() < reserve {
		return
	}
	input := bytes.NewReader(v.conn.Input())
	messages, err := wsutil.ReadClientMessage(input, nil)
	incomplete := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	switch {
	case incomplete && input.Size() >= service.MinBuffer:
		v.close(ws.StatusMessageTooBig, "the message is too large")
	case incomplete && v.conn.Ended():
		v.conn.Close()
	case incomplete:
		v.update(n)
	case err != nil:
		v.close(ws.StatusProtocolError, err.Error())
	default:
		v.conn.Consume(int(input.Size()) - input.Len())
		// Browsers put no control frames between the fragments of a message.
		v.hear(n, messages[len(messages)-1])
	}
}

func (v *viewer) hear(n *notes, m wsutil.Message) {
	switch m.OpCode {
	case ws.OpClose:
		v.close(ws.StatusNormalClosure, "")
	case ws.OpPing:
		v.write(ws.NewPongFrame(m.Payload), 0)
	case ws.OpText, ws.OpBinary:
		if err := v.edit(n, m); err != nil {
			v.close(ws.StatusPolicyViolation, err.Error())
		}
	}
}

func (v *viewer) edit(n *notes, m wsutil.Message) (err error) {
	e := new(edit)
	if m.OpCode == ws.OpBinary {
		e, err = v.gather(n, m.Payload)
	} else if json.Unmarshal(m.Payload, e) != nil {
		err = errors.New("the message is not an edit")
	}
	if err != nil || e == nil || e.Base != n.Revision {
		return err
	}
	if err := n.apply(*e); err != nil {
		return err
	}
	v.send(message{Applied: n.Revision}, 0)
	v.Revision, v.Whole = n.Revision, true
	v.store()
	return nil
}

// update sends the text if the page lacks it, and a frame if one is due. A page that is slow to read misses frames.
func (v *viewer) update(n *notes) {
	before := v.viewerState
	if number := int64(n.machine.Now() / frameInterval); number != v.Frame {
		v.Frame = number
		v.send(message{Frame: &frame{
			Number: number, Boot: hex.EncodeToString(n.Boot[:]), Site: n.machine.Site(),
			RoundTripMs: float64(v.conn.RoundTrip().Microseconds()) / 1000, Saved: n.Saved, Branch: n.Branches.of(n.Saved), Problem: n.problem(),
		}}, reserve)
	}
	v.sendText(n)
	if v.viewerState != before {
		v.store()
	}
}

func (v *viewer) sendText(n *notes) {
	if v.Revision != n.Revision {
		v.Revision, v.Sent, v.Whole = n.Revision, 0, false
	}
	for desktop := n.machine.Desktop(); !v.Whole; {
		rest := n.text()[v.Sent:]
		length := min(len(rest), partSize)
		for length < len(rest) && !utf8.RuneStart(rest[length]) {
			length--
		}
		p := part{
			Desktop: desktop.Name, ID: desktop.ID, Capacity: capacity, Boot: hex.EncodeToString(n.Boot[:]),
			Revision: v.Revision, Offset: int(v.Sent), Text: string(rest[:length]), Last: length == len(rest),
		}
		if p.Last {
			p.Branches = n.Branches.named()
		}
		if n.LoadedKnown {
			p.Loaded = &n.Loaded
		}
		if !v.send(message{Part: &p}, reserve) {
			return
		}
		v.Sent, v.Whole = v.Sent+uint32(length), p.Last
	}
}

func (v *viewer) send(m message, spare int) bool {
	payload, _ := json.Marshal(m) // a message has only strings and finite numbers
	return v.write(ws.NewTextFrame(payload), spare)
}

// write sends f if that leaves spare bytes of room.
func (v *viewer) write(f ws.Frame, spare int) bool {
	encoded := ws.MustCompileFrame(f)
	fits := len(encoded)+spare <= v.conn.Room()
	if fits {
		v.conn.Write(encoded)
	}
	return fits
}

func (v *viewer) close(code ws.StatusCode, reason string) {
	v.write(ws.NewCloseFrame(ws.NewCloseFrameBody(code, reason)), 0)
	v.conn.Close()
}
