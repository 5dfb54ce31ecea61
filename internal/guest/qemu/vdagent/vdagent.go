// Package vdagent talks to SPICE's agent in a guest, which shares the guest's clipboard and sets its screen's size.
//
// QEMU can do that itself, but then refuses to migrate. Here all the state lies in the guest's memory, so a move may come at any byte.
package vdagent

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// PortName is the one that the agent looks for.
const PortName = "com.redhat.spice.0"

// The kinds of message, with their bodies.
const (
	monitors     = 2 // count, flags, and for each its height, width, depth, x and y
	clipboard    = 4 // a format, and the data; it answers a request
	capabilities = 6 // whether the other side's are wanted, and their bits
	grab         = 7 // the formats in which the sender has something
	request      = 8 // a format
	release      = 9 // none; the sender's clipboard is empty
)

// The capabilities and the formats.
const (
	setsMonitors, replies, copiesOnDemand, endsLinesInCRLF = 1 << 1, 1 << 2, 1 << 5, 1 << 9

	noFormat, textFormat = 0, 1
)

// confirmWithin bounds the wait for an agent, which may have ended with its user's session.
const confirmWithin = 2 * time.Second

type source uint8

const (
	nobody   source = iota
	guests          // it has grabbed the clipboard
	promised        // the host has, and lacks the text
	hosts
)

// State is all of an Agent that moves. All zeros is a guest that has just booted.
type State struct {
	guestCan uint32    // its agent's capabilities, or zero if none has spoken
	size     [2]uint32 // that the screen should have, or zero
	height   uint32    // that the screen has at least, as that is asked for
	sizeDue  bool
	grabDue  bool // or if the clipboard is nobody's, a release
	source   source
	textless bool   // the guest has copied something else
	asked    uint32 // the guest's requests that have no answer yet
	awaited  uint32 // likewise the host's
	copies   uint64
	text     Buffer // whose lines end in LF
	port     portState
}

// An Agent is the host's side. It never waits, and is for one goroutine at a time.
type Agent struct {
	// Theirs is QEMU's end of the port. It must be left open.
	Theirs *os.File

	state   *State
	port    port
	grabbed time.Time
}

// New leaves the state alone, since an arriving guest's has yet to come.
func New(state *State) (*Agent, error) {
	p, err := newPort(&state.port)
	if err != nil {
		return nil, err
	}
	return &Agent{Theirs: os.NewFile(uintptr(p.theirs), "agent"), state: state, port: p}, nil
}

// Ours returns the descriptor of the host's end.
func (a *Agent) Ours() int { return a.port.ours }

// Close closes both ends of the port.
func (a *Agent) Close() error { return errors.Join(a.Theirs.Close(), unix.Close(a.port.ours)) }

// TakeBack is called once QEMU has stopped the guest, and before it saves it. Each byte for the guest is then either there or in the State.
func (a *Agent) TakeBack() { a.port.takeBack() }

// Save is called once QEMU has saved the guest. It only peeks at what that has said, since room in the socket would let a stopped QEMU send more.
func (a *Agent) Save() {
	n, _, err := unix.Recvfrom(a.port.ours, a.port.unheard[:], unix.MSG_PEEK)
	if n := uint64(moved(n, err)); n != a.port.unheardLen { // or each stop would dirty its page
		a.port.unheardLen = n
	}
}

// Arrive is called before a guest first runs in this process.
func (a *Agent) Arrive(now time.Time) {
	moved(unix.Write(a.port.theirs, a.port.unheard[:a.port.unheardLen]))
	a.grabbed = now
}

// Step does what is due while the guest runs.
func (a *Agent) Step(now time.Time) {
	s := a.state
	a.port.listen(now, a.hear)
	switch {
	case s.guestCan == 0 || len(s.port.outgoing.Bytes()) > 0: // so nothing piles up for an agent that has gone
	case s.grabDue && s.source == nobody:
		a.port.queue(release, nil)
		s.grabDue = false
	case s.grabDue:
		a.port.queue(grab, words(textFormat))
		a.ask() // which is refused, but only once the grab has taken effect
		s.grabDue = false
	case s.asked > 0 && s.source != promised:
		a.answer()
		s.asked--
	case s.sizeDue:
		a.askForSize()
		s.sizeDue = false
	}
	a.port.flush()
}

func (a *Agent) ask() {
	if a.port.queue(request, words(textFormat)) {
		a.state.awaited++
	}
}

func (a *Agent) answer() {
	text := a.state.text.Bytes()
	if a.state.guestCan&endsLinesInCRLF != 0 {
		text = bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
	}
	if a.state.source != hosts || len(text) == 0 || !a.port.queue(clipboard, append(words(textFormat), text...)) {
		a.port.queue(clipboard, words(noFormat))
	}
}

func (a *Agent) hear(kind uint32, body []byte) {
	switch s := a.state; {
	case kind == capabilities && len(body) >= 8:
		if s.guestCan = le.Uint32(body[4:]); le.Uint32(body) != 0 { // it has just started
			a.port.queue(capabilities, words(0, setsMonitors|replies|copiesOnDemand))
			s.asked, s.awaited, s.sizeDue, s.grabDue = 0, 0, s.size[0] != 0, s.source >= promised
			s.height = LeastHeight
			a.released() // with the session before
		}
	case kind == grab:
		s.source, s.grabDue = guests, false
		s.text.Reset()
		s.textless = !slices.ContainsFunc(slices.Collect(slices.Chunk(body, 4)), func(format []byte) bool { return bytes.Equal(format, words(textFormat)) })
		if s.textless {
			s.copies++
		} else {
			a.ask()
		}
	case kind == release:
		a.released()
	case kind == request:
		s.asked++
	case kind == clipboard && s.awaited > 0:
		s.awaited--
		if text, isText := bytes.CutPrefix(body, words(textFormat)); s.source == guests && !s.textless && (isText || body == nil) {
			a.keep(text)
			s.copies++
		}
	}
}

func (a *Agent) released() {
	if s := a.state; s.source == guests {
		s.source, s.copies = nobody, s.copies+1
		s.text.Reset()
	}
}

func (a *Agent) keep(text []byte) {
	a.state.text.Reset()
	if text = bytes.ReplaceAll(bytes.TrimRight(text, "\x00"), []byte("\r\n"), []byte("\n")); len(text) <= MaxText {
		a.state.text.Append(text)
	}
}

// Offer says that a user has copied some text. Provide must follow once the guest Wants it.
func (a *Agent) Offer(now time.Time) {
	a.state.source, a.state.grabDue, a.grabbed = promised, true, now
	a.state.text.Reset()
}

// Withdraw takes back the latest Offer and its text, unless the guest has copied something since.
func (a *Agent) Withdraw() {
	if a.Offered() {
		a.state.source, a.state.grabDue = nobody, true
		a.state.text.Reset()
	}
}

// Offered reports whether the clipboard is a user's.
func (a *Agent) Offered() bool { return a.state.source >= promised }

// Offering reports whether a paste in the guest might still get what came before the Offer.
func (a *Agent) Offering(now time.Time) bool {
	s := a.state
	return s.guestCan != 0 && s.source >= promised && (s.grabDue || s.awaited > 0) && now.Sub(a.grabbed) < confirmWithin
}

// Wants reports whether the guest is waiting for Provide.
func (a *Agent) Wants() bool { return a.state.source == promised && a.state.asked > 0 }

// Provide gives the text of the latest Offer, unless the guest has copied something since. One that is too long counts as none.
func (a *Agent) Provide(text []byte) {
	if a.state.source >= promised {
		a.state.source = hosts
		a.keep(text)
	}
}

// Content is what the guest has on its clipboard.
type Content uint8

// The kinds of Content.
const (
	Nothing Content = iota
	Text
	Other // such as a picture
)

// Copied returns the text that the guest has copied, which is empty if that is too long, and a number that is higher for each copy or release.
// That is zero while the clipboard is a user's, or the text has yet to come.
func (a *Agent) Copied() (text []byte, serial uint64) {
	if a.Offered() || a.Copying() {
		return nil, 0
	}
	return a.state.text.Bytes(), a.state.copies
}

// Copying reports whether the guest has copied a text that has yet to come.
func (a *Agent) Copying() bool { return a.Content() == Text && a.state.awaited > 0 }

// Content says what the guest has copied.
func (a *Agent) Content() Content {
	switch {
	case a.state.source != guests:
		return Nothing
	case a.state.textless:
		return Other
	}
	return Text
}
