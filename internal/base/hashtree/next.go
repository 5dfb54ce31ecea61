package hashtree

import "github.com/driftdesk/driftdesk/internal/base/page"

// Next returns the first page at or after n that is not Absent, if there is one. It hashes nothing and modifies nothing.
func (t *Tree) Next(n page.Number) (page.Number, bool) {
	if int(n) >= t.pages {
		return 0, false
	}
	return t.root.next(Branch{Level: t.top}, n)
}

func (n node) next(at Branch, from page.Number) (page.Number, bool) {
	for i := 0; n.hashes != nil && i < Fanout; i++ {
		switch first := at.firstPage(i); {
		case first+span(at.Level)/Fanout <= int(from):
		case at.Level > 0:
			if found, ok := n.subtrees.children[i].next(at.child(i), from); ok {
				return found, true
			}
		case n.hashes[i] != page.Absent:
			return page.Number(first), true
		}
	}
	return 0, false
}
