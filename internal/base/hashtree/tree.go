// Package hashtree keeps a sparse, copy-on-write SHA-256 tree over page hashes.
//
// A branch has 16 children: pages at level 0, and branches of the level below
// elsewhere. Its hash is the SHA-256 of its children's hashes, laid end to end,
// except that a branch with no page beneath it has the hash page.Absent and
// takes no memory. The root is the lowest branch that spans the tree's capacity,
// so roots can be compared between trees of one capacity.
package hashtree

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math/bits"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	levelBits = 4

	// Fanout is the number of children of a branch.
	Fanout = 1 << levelBits

	// MaxPages is the greatest capacity of a tree.
	MaxPages = 1 << 32
)

// A Tree maps every page to a hash, which is page.Absent until it is set.
//
// A Tree is for one goroutine at a time, with one exception: a clone that has
// never been Set is modified by no method but Share, and may be read by many.
type Tree struct {
	pages int
	count int   // pages that are not Absent
	top   uint8 // the root's level

	root  node
	hash  page.Hash
	stale bool // hash is out of date
	owned bool // no other tree refers to root
}

// A node may be modified only if every edge from the root down to it is owned.
// A node that two trees can reach has nothing stale beneath it. The zero node is empty.
type node struct {
	hashes   *[Fanout]page.Hash // apart, so that they fill a size class and the collector need not read them
	subtrees *subtrees          // nil at level 0, where most nodes are
}

type subtrees struct {
	children [Fanout]node
	stale    uint16 // children whose entry in hashes is out of date
	owned    uint16 // children that no other node refers to
}

// New returns an empty tree. It panics unless 0 <= pages <= MaxPages.
func New(pages int) *Tree {
	if pages < 0 || pages > MaxPages {
		panic(fmt.Sprintf("hashtree: capacity of %d pages is out of range", pages))
	}
	t := &Tree{pages: pages}
	for span(t.top) < pages {
		t.top++
	}
	return t
}

// span returns the number of pages beneath a branch of the given level.
func span(level uint8) int { return Fanout << (levelBits * level) }

// slot returns which child of a branch of the given level leads to page n.
func slot(n page.Number, level uint8) int { return int(n>>(levelBits*level)) % Fanout }

// Pages returns the tree's capacity.
func (t *Tree) Pages() int { return t.pages }

// Len returns the number of pages that are not Absent.
func (t *Tree) Len() int { return t.count }

// Get returns the hash of page n. Pages beyond the capacity are Absent.
func (t *Tree) Get(n page.Number) page.Hash {
	if int(n) >= t.pages {
		return page.Absent
	}
	return t.find(Branch{Index: uint32(n / Fanout)}).hashes[n%Fanout]
}

// GetRun is Get for the pages from first on, which must be within the capacity.
func (t *Tree) GetRun(first page.Number, hashes []page.Hash) {
	for len(hashes) > 0 {
		count := copy(hashes, t.find(Branch{Index: uint32(first / Fanout)}).hashes[first%Fanout:])
		first, hashes = first+page.Number(count), hashes[count:]
	}
}

// Set changes the hash of page n. It panics if n is beyond the capacity.
func (t *Tree) Set(n page.Number, h page.Hash) {
	if int(n) >= t.pages {
		panic(fmt.Sprintf("hashtree: page %d is beyond the capacity of %d", n, t.pages))
	}
	switch old := t.Get(n); {
	case old == h:
		return
	case old == page.Absent:
		t.count++
	case h == page.Absent:
		t.count--
	}

	if !t.owned {
		t.root = t.root.copy(t.top)
	}
	t.owned, t.stale = true, true
	at := t.root
	for level := t.top; level > 0; level-- {
		l, i := at.subtrees, slot(n, level)
		if l.owned&(1<<i) == 0 {
			l.children[i] = l.children[i].copy(level - 1)
		}
		l.owned |= 1 << i
		l.stale |= 1 << i
		at = l.children[i]
	}
	at.hashes[slot(n, 0)] = h
}

// SetAll sets each of the pages to the hash with its index.
func (t *Tree) SetAll(numbers []page.Number, hashes []page.Hash) {
	for i, n := range numbers {
		t.Set(n, hashes[i])
	}
}

// Root returns the hash of the whole tree, rehashing only the branches that changed.
func (t *Tree) Root() page.Hash {
	if t.stale {
		t.hash, t.stale = t.root.rehash(), false
		if t.hash == page.Absent {
			t.root, t.owned = node{}, false
		}
	}
	return t.hash
}

// Extends reports whether root is that of the same pages in a tree of this capacity, or of any lesser one.
func (t *Tree) Extends(root page.Hash) bool {
	for range t.top {
		if root == t.Root() {
			return true
		}
		root = sum(&[Fanout]page.Hash{root})
	}
	return root == t.Root()
}

// Clone returns an independent tree that shares t's memory until either is Set.
// It costs as much as Root. The two may then be used from different goroutines.
func (t *Tree) Clone() *Tree {
	t.Root()
	if t.owned { // only then: an untouched clone must not be written to
		t.owned = false
	}
	clone := *t
	return &clone
}

// All yields the pages that are not Absent, in ascending order, as they are at the call.
func (t *Tree) All() iter.Seq2[page.Number, page.Hash] {
	root, top := t.Clone().root, Branch{Level: t.top}
	return func(yield func(page.Number, page.Hash) bool) { differences(root, node{}, top, yield) }
}

// Diff yields the pages whose hashes differ, in ascending order, as they are at
// the call. It panics unless the trees have the same capacity.
func Diff(a, b *Tree) iter.Seq[page.Number] {
	if a.pages != b.pages {
		panic(fmt.Sprintf("hashtree: comparing a tree of %d pages with one of %d", a.pages, b.pages))
	}
	a, b = a.Clone(), b.Clone()
	return func(yield func(page.Number) bool) {
		differences(a.root, b.root, Branch{Level: a.top}, func(n page.Number, _ page.Hash) bool { return yield(n) })
	}
}

// differences yields a's hash for each page beneath at where b's is another.
// Neither may be stale. It reports whether yield wants more.
func differences(a, b node, at Branch, yield func(page.Number, page.Hash) bool) bool {
	a, b = a.orEmpty(), b.orEmpty()
	for i := range Fanout {
		switch {
		case a.hashes[i] == b.hashes[i]:
		case at.Level == 0:
			if !yield(page.Number(at.firstPage(i)), a.hashes[i]) {
				return false
			}
		case !differences(a.subtrees.children[i], b.subtrees.children[i], at.child(i), yield):
			return false
		}
	}
	return true
}

// empty is what the zero node reads as. It is never modified.
var empty = node{new([Fanout]page.Hash), new(subtrees)}

func (n node) orEmpty() node {
	if n.hashes == nil {
		return empty
	}
	return n
}

// find returns the node of a branch that is in range, for reading only.
func (t *Tree) find(b Branch) node {
	at, first := t.root.orEmpty(), page.Number(b.firstPage(0))
	for level := t.top; level > b.Level; level-- {
		at = at.subtrees.children[slot(first, level)].orEmpty()
	}
	return at
}

// copy returns a node that has n's children and owns none of them.
func (n node) copy(level uint8) node {
	n = n.orEmpty()
	c := node{hashes: new(*n.hashes)}
	if level > 0 {
		c.subtrees = &subtrees{children: n.subtrees.children}
	}
	return c
}

// rehash brings an owned node up to date, frees its empty children, and returns its hash.
func (n node) rehash() page.Hash {
	for l := n.subtrees; l != nil && l.stale != 0; l.stale &= l.stale - 1 {
		i := bits.TrailingZeros16(l.stale)
		n.hashes[i] = l.children[i].rehash()
		if n.hashes[i] == page.Absent {
			l.children[i] = node{}
			l.owned &^= 1 << i
		}
	}
	return sum(n.hashes)
}

// sum returns the hash of a branch with the given children.
func sum(children *[Fanout]page.Hash) page.Hash {
	if *children == *empty.hashes {
		return page.Absent
	}
	var joined [Fanout * sha256.Size]byte
	for i := range children {
		copy(joined[i*sha256.Size:], children[i][:])
	}
	return sha256.Sum256(joined[:])
}
