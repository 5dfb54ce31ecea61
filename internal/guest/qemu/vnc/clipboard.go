package vnc

import (
	"bytes"
	"io"
	"time"

	"github.com/klauspost/compress/zlib"
	"golang.org/x/text/encoding/charmap"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
)

// A cut text is in Latin-1. With a negative length it is the Extended Clipboard's, and starts with a word of these.
const (
	plainText uint32 = 1

	clipboardCaps    uint32 = 1 << 24 // with the actions that its sender takes
	clipboardRequest uint32 = 1 << 25
	clipboardNotify  uint32 = 1 << 27
	clipboardProvide uint32 = 1 << 28 // and a zlib stream: a length, and UTF-8 with CRLF and a NUL
)

// Transfers are the cut texts that are under way, one in each direction. They move with the guest, since one may take many turns.
// A viewer is named by its state's Feed.
type Transfers struct {
	offerer uint64 // whose text the guest has been offered
	told    uint64 // the latest of the guest's copies that some viewer has been sent

	sender   uint64
	extended bool
	incoming vdagent.Buffer

	receiver uint64
	sent     uint64
	outgoing vdagent.Buffer
}

// A sharer is what a feed knows of its viewer's clipboard. After a move it is all said again, which does no harm.
type sharer struct {
	greeted   bool
	requested bool // the text that it has offered
	wantsText bool
	notified  uint64 // of that copy
}

// beginCut takes the head of a viewer's cut text. The latest to begin takes the place of any other.
func (v *viewer) beginCut(head []byte) {
	length := int64(int32(be.Uint32(head[4:])))
	if v.Skip = uint32(max(length, -length)); v.relay.Agent != nil {
		t := v.relay.Transfers
		t.sender, t.extended = v.Feed, length < 0
		t.incoming.Reset()
	}
}

// continueCut returns how much of the input belongs to the cut text.
func (v *viewer) continueCut(input []byte) (length int) {
	length = min(len(input), int(v.Skip))
	v.Skip -= uint32(length)
	agent, t := v.relay.Agent, v.relay.Transfers
	if agent == nil || length == 0 || t.sender != v.Feed {
		return length
	}
	fits := t.incoming.Append(input[:length])
	if fits && v.Skip > 0 {
		return length
	}
	switch body := t.incoming.Bytes(); {
	case !fits: // so that a paste gets nothing, and not something older
		v.offer()
		agent.Provide(nil)
	case !t.extended:
		text, _ := charmap.ISO8859_1.NewDecoder().Bytes(body) // every byte is a character
		v.offer()
		agent.Provide(text)
	case len(body) >= 4 && be.Uint32(body)&plainText != 0:
		v.hearExtended(be.Uint32(body)&0xff000000, body[4:])
	}
	t.sender = 0
	t.incoming.Reset()
	return length
}

func (v *viewer) hearExtended(action uint32, rest []byte) {
	switch action {
	case clipboardNotify:
		v.offer()
	case clipboardRequest:
		v.feed().wantsText = true
	case clipboardProvide:
		if v.relay.Transfers.offerer == v.Feed {
			v.relay.Agent.Provide(unpack(rest))
		}
	}
}

func (v *viewer) offer() {
	v.relay.Agent.Offer(time.Now())
	v.relay.Transfers.offerer, v.feed().requested = v.Feed, false
}

// pasteWouldBeStale holds keys and clicks back, since they reach the guest by a shorter way than an offer does.
func (v *viewer) pasteWouldBeStale() bool {
	return v.relay.Agent != nil && v.relay.Transfers.offerer == v.Feed && v.relay.Agent.Offering(time.Now())
}

// share sends what is due of the clipboard, between updates. It reports whether anything else may be written.
func (v *viewer) share(f *feed) bool {
	agent, t := v.relay.Agent, v.relay.Transfers
	if agent == nil || v.Stage != running {
		return true
	}
	text, serial := agent.Copied()
	switch extended := v.Flags.has(takesUnicode); {
	case t.receiver == v.Feed:
	case extended && !f.greeted:
		f.greeted = v.write(extendedCut(clipboardCaps|clipboardRequest|clipboardNotify|clipboardProvide, make([]byte, 4)))
	case agent.Wants() && t.offerer == v.Feed && !f.requested:
		f.requested = v.write(extendedCut(clipboardRequest, nil))
	case serial > f.notified && (!extended || v.write(extendedCut(clipboardNotify, nil))):
		f.notified, f.wantsText = serial, f.wantsText || !extended
	case f.wantsText && serial != 0 && t.receiver == 0:
		if f.wantsText, t.told = false, serial; t.outgoing.Append(cut(text, extended)) {
			t.receiver, t.sent = v.Feed, 0
		}
	}
	if t.receiver != v.Feed {
		return true
	}
	rest := t.outgoing.Bytes()[t.sent:]
	if room := v.conn.Room(); room < len(rest) {
		if room > 0 {
			v.conn.Write(rest[:room])
			t.sent += uint64(room)
		}
		return false
	}
	v.conn.Write(rest)
	t.endOutgoing()
	return v.share(f)
}

func (t *Transfers) endOutgoing() {
	t.receiver = 0
	t.outgoing.Reset()
}

// abandonCuts ends those of viewers that have gone.
func (r *Relay) abandonCuts() {
	if r.Agent == nil {
		return
	}
	if t := r.Transfers; t.receiver != 0 && r.feeds[t.receiver] == nil {
		t.endOutgoing()
	}
	if r.Agent.Wants() && r.feeds[r.Transfers.offerer] == nil {
		r.Agent.Provide(nil)
	}
}

func extendedCut(action uint32, rest []byte) []byte {
	return encode([4]byte{serverCutText}, int32(-4-len(rest)), action|plainText, rest)
}

func cut(text []byte, extended bool) []byte {
	var body bytes.Buffer
	if !extended {
		for _, character := range string(text) {
			if character > 0xff {
				character = '?'
			}
			body.WriteByte(byte(character))
		}
		return encode([4]byte{serverCutText}, uint32(body.Len()), body.Bytes())
	}
	text = append(bytes.ReplaceAll(bytes.ToValidUTF8(text, []byte("\uFFFD")), []byte("\n"), []byte("\r\n")), 0)
	packer := zlib.NewWriter(&body)
	_, _ = packer.Write(encode(uint32(len(text)), text)) // a buffer takes everything
	_ = packer.Flush()
	return extendedCut(clipboardProvide, body.Bytes())
}

// unpack returns nil for a text that is malformed or too long.
func unpack(packed []byte) []byte {
	unpacker, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil
	}
	plain, _ := io.ReadAll(io.LimitReader(unpacker, 2*vdagent.MaxText+5)) // viewers do not end the stream
	if len(plain) < 4 || int64(be.Uint32(plain)) > int64(len(plain)-4) {
		return nil
	}
	return plain[4:][:be.Uint32(plain)]
}
