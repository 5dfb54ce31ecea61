package hashtree

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Branch names a node of a tree. The children of a branch of level 0 are
// pages, and Index counts the branches of a level from the first page on.
type Branch struct {
	Level uint8
	Index uint32
}

func (b Branch) child(i int) Branch {
	return Branch{Level: b.Level - 1, Index: b.Index*Fanout + uint32(i)}
}

// firstPage returns the first page at or beneath child i.
func (b Branch) firstPage(i int) int { return (int(b.Index)*Fanout + i) << (levelBits * b.Level) }

// Children returns the hashes of each branch's children: Fanout for each, in order.
func (t *Tree) Children(branches []Branch) ([]page.Hash, error) {
	t.Root()
	hashes := make([]page.Hash, 0, len(branches)*Fanout)
	for _, b := range branches {
		if b.Level > t.top || int(b.Index) > (t.pages-1)/span(b.Level) {
			return nil, fmt.Errorf("a tree of %d pages has no branch %d at level %d", t.pages, b.Index, b.Level)
		}
		hashes = append(hashes, t.find(b).hashes[:]...)
	}
	return hashes, nil
}

// A Descent learns a remote tree from its root, level by level, asking only
// where it differs from a local guess of the same capacity. The caller carries
// each Next to the remote tree's Children, and the result back to Answer.
type Descent struct {
	guess  *Tree
	learnt *Tree
	open   []question // in the order that they will be asked
	asked  int        // how many of open the last Next returned
	ahead  []Branch   // what NextAhead returned besides
}

// A question is a branch whose remote hash is known, and whose children are not.
type question struct {
	branch Branch
	hash   page.Hash
}

// NewDescent starts a descent. Later changes to guess do not affect it.
func NewDescent(guess *Tree, remoteRoot page.Hash) *Descent {
	d := &Descent{guess: guess.Clone(), learnt: guess.Clone()}
	if remoteRoot != d.guess.Root() {
		d.differs(Branch{Level: guess.top}, remoteRoot)
	}
	return d
}

// Next returns up to limit branches to ask about, or none once the descent has
// finished. Until they are answered, it returns the same ones again.
func (d *Descent) Next(limit int) []Branch {
	d.asked, d.ahead = min(limit, len(d.open)), nil
	return d.questioned()
}

// Answer takes the children of the branches that the last Next returned.
// If they are not what the remote root vouches for, it fails and changes nothing.
func (d *Descent) Answer(hashes []page.Hash) error {
	if len(hashes) != d.asked*Fanout {
		return fmt.Errorf("got %d hashes for %d branches, want %d for each", len(hashes), d.asked, Fanout)
	}
	asked := d.open[:d.asked]
	children := slices.Collect(slices.Chunk(hashes, Fanout))
	for i, q := range asked {
		if err := d.check(q, children[i]); err != nil {
			return err
		}
	}

	d.open, d.asked = d.open[d.asked:], 0
	for i, q := range asked {
		guessed := d.guess.find(q.branch)
		for j, h := range children[i] {
			switch {
			case h == guessed.hashes[j]:
			case q.branch.Level == 0:
				d.learnt.Set(page.Number(q.branch.firstPage(j)), h)
			default:
				d.differs(q.branch.child(j), h)
			}
		}
	}
	return nil
}

// Tree returns the remote tree, once Next returns nothing.
func (d *Descent) Tree() *Tree { return d.learnt }

func (d *Descent) check(q question, children []page.Hash) error {
	if sum((*[Fanout]page.Hash)(children)) != q.hash {
		return fmt.Errorf("the children of branch %d at level %d do not match its hash", q.branch.Index, q.branch.Level)
	}
	for i, h := range children {
		if h != page.Absent && q.branch.firstPage(i) >= d.guess.pages {
			return fmt.Errorf("the remote tree has pages beyond the capacity of %d", d.guess.pages)
		}
	}
	return nil
}

// differs takes note of a branch whose remote hash is not the guess's.
func (d *Descent) differs(b Branch, remote page.Hash) {
	if remote != page.Absent {
		d.open = append(d.open, question{b, remote})
		return
	}
	differences(node{}, d.guess.find(b), b, func(n page.Number, _ page.Hash) bool {
		d.learnt.Set(n, page.Absent)
		return true
	})
}
