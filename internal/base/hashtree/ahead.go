package hashtree

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A level costs a round trip, and the upper levels have few branches. So a descent that somebody waits for
// also asks about the levels beneath its open branches, before it knows which parts of them differ.

// NextAhead is Next, followed by as many whole levels of the guess beneath those branches as keep the question within most.
// The answer goes to AnswerAbridged, with or without hints.
func (d *Descent) NextAhead(limit, most int) []Branch {
	branches := d.Next(limit)
	for level := branches; len(level) > 0 && len(branches) < min(limit, most); {
		if level = d.beneath(level); len(branches)+len(level) > min(limit, most) {
			break
		}
		branches = append(branches, level...)
	}
	d.ahead = branches[d.asked:]
	return branches
}

// beneath returns the branches' children, but for pages and for those in which the guess has nothing.
func (d *Descent) beneath(branches []Branch) (children []Branch) {
	for _, b := range branches {
		for i, h := range d.guess.find(b).hashes {
			if b.Level > 0 && h != page.Absent {
				children = append(children, b.child(i))
			}
		}
	}
	return children
}

// questioned returns what the last Next or NextAhead did.
func (d *Descent) questioned() []Branch {
	branches := make([]Branch, d.asked, d.asked+len(d.ahead))
	for i := range branches {
		branches[i] = d.open[i].branch
	}
	return append(branches, d.ahead...)
}

// answerAhead is Answer for all of those. It uses the children of a branch only once its own hash is vouched for, and so checks them all the same.
func (d *Descent) answerAhead(hashes []page.Hash) error {
	ahead, first := d.ahead, len(hashes)-len(d.ahead)*Fanout
	if err := d.Answer(hashes[:max(first, 0)]); err != nil {
		return err
	}
	known := make(map[Branch][]page.Hash, len(ahead))
	for i, b := range ahead {
		known[b] = hashes[first+i*Fanout:][:Fanout]
	}
	for len(known) > 0 {
		var answered, others []question
		var children []page.Hash
		for _, q := range d.open {
			if c, ok := known[q.branch]; ok {
				answered, children = append(answered, q), append(children, c...)
			} else {
				others = append(others, q)
			}
		}
		if len(answered) == 0 {
			break
		}
		d.open, d.asked = slices.Concat(answered, others), len(answered)
		if err := d.Answer(children); err != nil {
			return err
		}
	}
	return nil
}
