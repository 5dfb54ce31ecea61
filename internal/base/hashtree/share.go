package hashtree

// Share has t use other's memory wherever the two are equal, as a clone would. No hash of either changes.
// Its cost follows the branches that they do not share yet. Trees of different capacities share nothing.
func (t *Tree) Share(other *Tree) {
	if t.pages != other.pages {
		return
	}
	ours, theirs := t.Clone(), other.Clone()
	if ours.hash == theirs.hash {
		t.root = theirs.root
	} else {
		t.root = ours.root.sharing(theirs.root)
	}
}

// sharing returns a node like n, whose descendants are other's where those are equal. It modifies neither.
func (n node) sharing(other node) node {
	if n.subtrees == nil || other.subtrees == nil {
		return n
	}
	children := n.subtrees.children
	for i, theirs := range &other.subtrees.children {
		if n.hashes[i] == other.hashes[i] {
			children[i] = theirs
		} else {
			children[i] = children[i].sharing(theirs)
		}
	}
	if children != n.subtrees.children {
		n.subtrees = &subtrees{children: children}
	}
	return n
}
