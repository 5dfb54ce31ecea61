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
	bitmap    uint32 = 1 << 3 // stands for all that is not text, none of which crosses

	// The users' page offers a text only as it is pasted, when the guest may have copied something later of which the page has yet to hear.
	// Such a notice yields to that copy. These bits are spare, and so an earlier release takes it for a plain one.
	afterClick, afterCopyKey uint32 = 1 << 22, 1 << 23

	clipboardCaps    uint32 = 1 << 24 // with the actions that its sender takes
	clipboardRequest uint32 = 1 << 25
	clipboardNotify  uint32 = 1 << 27
	clipboardProvide uint32 = 1 << 28 // and a zlib stream: a length, and UTF-8 with CRLF and a NUL
)

// How long the guest has to tell of a copy: one that a click may have made, and one that a key is likely to have. Likewise to ask for a text that it pastes.
const clickCopiesWithin, keyCopiesWithin, pastesWithin = 300 * time.Millisecond, 2 * time.Second, 2 * time.Second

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
	knows     uint64 // the latest whose notice it has answered

	yielding time.Time // since when its offer has waited for the guest
}

// waitsForCopy holds back a cut text, and so all that follows it, while that is an offer which may yet have to yield.
func (v *viewer) waitsForCopy(input []byte) bool {
	if v.relay.Agent == nil || int32(be.Uint32(input[4:])) != -4 {
		return false
	} else if len(input) < 12 {
		return !v.conn.Ended()
	}
	f, patience := v.feed(), map[uint32]time.Duration{afterClick: clickCopiesWithin, afterCopyKey: keyCopiesWithin}[be.Uint32(input[8:])&(afterClick|afterCopyKey)]
	if f.yielding.IsZero() {
		f.yielding = time.Now()
	}
	if time.Since(f.yielding) < patience && !v.missesCopy() {
		return true
	}
	f.yielding = time.Time{}
	return false
}

// missesCopy reports whether the guest has a copy that the viewer has not shown that it knows of.
func (v *viewer) missesCopy() bool {
	agent := v.relay.Agent
	_, serial := agent.Copied()
	return agent.Copying() || agent.Content() != vdagent.Nothing && serial > v.feed().knows
}

// beginCut takes the head of a viewer's cut text. The latest to begin takes the place of any other.
func (v *viewer) beginCut(head []byte) {
	length := int64(int32(be.Uint32(head[4:])))
	if v.Skip = uint32(max(length, -length)); v.relay.Agent != nil {
		t := v.relay.Transfers
		t.sender, t.extended = v.Feed, length < 0
		t.incoming.Reset()
		if length == 0 {
			v.withdraw()
		}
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
	case len(body) >= 4:
		v.hearExtended(be.Uint32(body), body[4:])
	}
	t.sender = 0
	t.incoming.Reset()
	return length
}

func (v *viewer) hearExtended(flags uint32, rest []byte) {
	f, text := v.feed(), flags&plainText != 0
	switch action := flags & 0xff000000; {
	case action == clipboardNotify && !text:
		v.withdraw()
	case action == clipboardNotify && (flags&(afterClick|afterCopyKey) == 0 || !v.missesCopy()):
		v.offer()
	case action == clipboardRequest:
		f.knows, f.wantsText = f.notified, f.wantsText || text
	case action == clipboardProvide && text && v.relay.Transfers.offerer == v.Feed:
		v.relay.Agent.Provide(unpack(rest))
	}
}

func (v *viewer) withdraw() {
	if v.relay.Transfers.offerer == v.Feed {
		v.relay.Agent.Withdraw()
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
	case serial > f.notified && (!extended || v.write(notice(agent.Content()))):
		if f.notified, f.wantsText = serial, f.wantsText || !extended; agent.Content() != vdagent.Text {
			f.wantsText, t.told = false, serial
		}
	case f.wantsText && serial != 0 && agent.Content() != vdagent.Text: // the request crossed that notice
		f.wantsText = false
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

// abandonCuts ends those of viewers that have gone, and takes their texts back, though not from a paste that was one's last act.
func (r *Relay) abandonCuts() {
	if r.Agent == nil {
		return
	}
	if t := r.Transfers; t.receiver != 0 && r.feeds[t.receiver] == nil {
		t.endOutgoing()
	}
	if t := r.Transfers; t.sender != 0 && r.feeds[t.sender] == nil {
		t.sender = 0
		t.incoming.Reset()
	}
	if !r.Agent.Offered() || r.feeds[r.Transfers.offerer] != nil {
		r.withdrawAt = time.Time{}
		return
	}
	if r.withdrawAt.IsZero() {
		r.withdrawAt = r.typeahead.struck.Add(pastesWithin)
	}
	if r.Agent.Wants() || time.Now().After(r.withdrawAt) {
		r.Agent.Withdraw()
	}
}

func notice(content vdagent.Content) []byte {
	return encode([4]byte{serverCutText}, int32(-4), clipboardNotify|map[vdagent.Content]uint32{vdagent.Text: plainText, vdagent.Other: bitmap}[content])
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
