package hashtree

// Narrow lowers the capacity. The pages beyond the new one must be Absent.
func (t *Tree) Narrow(pages int) {
	t.Root()
	for top := New(pages).top; t.top > top; t.top-- {
		at := t.root.orEmpty()
		t.root, t.hash, t.owned = at.subtrees.children[0], at.hashes[0], t.owned && at.subtrees.owned&1 != 0
	}
	t.pages = pages
}
