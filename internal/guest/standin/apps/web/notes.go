package web

import (
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

// saveInterval is the least time between the starts of two saves.
const saveInterval = 250 * time.Millisecond

// notesState is the first page of the app's memory. The text follows it.
type notesState struct {
	Boot     [8]byte // random
	Length   uint32
	Revision uint64 // counts edits
	Saving   uint64 // the revision that was last given to the disk
	Saved    uint64 // the revision that the disk last acknowledged
	SavedAt  time.Duration
	Spare    uint8 // the slot for the next save; the other has revision Saving
	Foreign  bool  // the disk has notes in an unknown format, and is left alone

	Loaded      uint64 // the revision that the boot found on the disk
	LoadedKnown bool   // false in the memory of a desktop that an earlier release booted

	Branches branches
	Edited   cluster.Epoch // in which the last of them began; zero if that was before the boot

	Stage stage
}

var errFull = errors.New("the notes are full")

// notes are a text in the desktop's memory, which is always valid UTF-8.
type notes struct {
	notesState
	machine service.Machine
	stored  notesState
}

func openNotes(m service.Machine) *notes {
	n := &notes{machine: m}
	decode(m.Memory(), &n.stored)
	n.notesState = n.stored
	return n
}

// store leaves memory clean if nothing has changed.
func (n *notes) store() {
	if n.notesState != n.stored {
		encode(n.machine.Memory(), &n.notesState)
	}
}

func (n *notes) text() []byte { return n.machine.Memory()[page.Size:][:n.Length] }

func (n *notes) setText(text []byte) {
	n.Length = uint32(len(text))
	copy(n.text(), text)
}

// apply changes nothing if it fails.
func (n *notes) apply(e edit) error {
	text := n.text()
	if e.At < 0 || e.Remove < 0 || e.Remove > len(text)-e.At {
		return errors.New("the edit is outside the text")
	}
	text = slices.Concat(text[:e.At], []byte(e.Insert), text[e.At+e.Remove:])
	switch {
	case len(text) > capacity:
		return errFull
	case !utf8.Valid(text):
		return errors.New("the edit cuts a character")
	}
	n.setText(text)
	if n.Revision++; n.Edited != n.machine.Epoch() {
		n.Edited = n.machine.Epoch()
		n.Branches.begin(n.Revision)
	}
	return nil
}

// problem says why the notes cannot be saved, if they cannot.
func (n *notes) problem() string {
	switch {
	case n.machine.Disk() == nil:
		return "this desktop has no disk"
	case n.Foreign:
		return "the disk holds notes from a later version"
	}
	return ""
}

func (n *notes) slot(i uint8) []byte { return n.machine.Cache()[int(i)*slotSize:][:slotSize] }

// load takes up the latest save that is whole.
func (n *notes) load() {
	n.LoadedKnown = true
	if n.machine.Disk() == nil {
		return
	}
	for i := range uint8(slots) {
		revision, text, err := decodeSlot(n.slot(i))
		if errors.Is(err, errForeign) {
			n.Foreign = true
		}
		if err == nil && revision > n.Revision {
			n.setText(text)
			n.Revision, n.Saving, n.Saved, n.Loaded, n.Spare = revision, revision, revision, revision, i^1
			n.Branches = branchesAfter(n.slot(i), textAt+len(text))
		}
	}
	// A save that was cut short must stay lost, though a later one may write the very blocks that it lacks.
	if _, _, err := decodeSlot(n.slot(n.Spare)); errors.Is(err, errTorn) && !n.Foreign {
		clear(n.slot(n.Spare)[:textAt])
		n.machine.Save(int(n.Spare)*slotSize, textAt)
	}
}

// autosave has one save under way at a time, and never into the slot of the last one.
func (n *notes) autosave() {
	if n.problem() != "" || !n.machine.Saved() {
		return
	}
	n.Saved = n.Saving
	if now := n.machine.Now(); n.Revision != n.Saved && now-n.SavedAt >= saveInterval {
		slot := n.slot(n.Spare)
		n.machine.Save(int(n.Spare)*slotSize, n.Branches.encodeAfter(slot, encodeSlot(slot, n.Revision, n.text())))
		n.Saving, n.SavedAt, n.Spare = n.Revision, now, n.Spare^1
	}
}
