package hashtree

import (
	"bytes"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Changes are mostly scattered, so a branch that differs has one child that does, and fifteen that the asker knows.
// A descent over a slow link therefore sends a hint of each child that it guesses, and is told only of the others.

// hintSize is the bytes of a hash that a hint has. One that matches by chance is found out by the branch's own hash.
const hintSize = 4

// Hints returns those of the children of the branches that the last Next or NextAhead returned.
func (d *Descent) Hints() []byte {
	branches := d.questioned()
	hints := make([]byte, 0, len(branches)*Fanout*hintSize)
	for _, b := range branches {
		for _, h := range d.guess.find(b).hashes {
			hints = append(hints, h[:hintSize]...)
		}
	}
	return hints
}

// Abridge leaves out the children that match their hints, and returns a bit for each child that says whether it did.
func Abridge(children []page.Hash, hints []byte) (others []page.Hash, matched []byte) {
	if len(hints) != len(children)*hintSize {
		return children, nil
	}
	matched = make([]byte, (len(children)+7)/8)
	for i, h := range children {
		if bytes.HasPrefix(hints[i*hintSize:], h[:hintSize]) {
			matched[i/8] |= 1 << (i % 8)
		} else {
			others = append(others, h)
		}
	}
	return others, matched
}

// AnswerAbridged is Answer for what Abridge returned. It also fails if a hint has matched by chance: then ask again without any.
func (d *Descent) AnswerAbridged(others []page.Hash, matched []byte) error {
	branches := d.questioned()
	children := make([]page.Hash, 0, len(branches)*Fanout)
	var guessed node
	for i := range min(len(branches)*Fanout, 8*len(matched)) {
		if i%Fanout == 0 {
			guessed = d.guess.find(branches[i/Fanout])
		}
		if matched[i/8]&(1<<(i%8)) != 0 {
			children = append(children, guessed.hashes[i%Fanout])
		} else if len(others) > 0 {
			children, others = append(children, others[0]), others[1:]
		}
	}
	return d.answerAhead(append(children, others...))
}
