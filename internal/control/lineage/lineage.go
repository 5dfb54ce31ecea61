// Package lineage tells whether a copy of something is part of its past, so that nothing is lost when that copy goes.
//
// Positions alone cannot tell. Whatever goes on from an old copy, as after a restore, uses the positions that follow a second time,
// and cannot even know that it does. So whenever it goes on from a copy that may be old, it begins a branch with a random ID,
// and every copy is labelled with its branch as well as its position:
//
//	branch 7   --1--2--3--4--5      4 and 5 were undone by a restore
//	                    \
//	branch 9             4--5--6    the lineage is 7, then 9 from position 3
//
// A copy at 3 on branch 7 is an ancestor, and one at 4 on branch 7 is a stray. So is any on a branch that the lineage has never had.
// A desktop's disk has a lineage, and so has a site's ledger. spec/setback.pml and spec/stray.pml model their uses.
package lineage

import (
	"cmp"
	"slices"
	"time"
)

// Kept is how many branches Fork remembers.
const Kept = 32

// An ID names a branch, and is random. Zero labels a copy that was made while there was no lineage.
type ID uint64

// A Position says how far a branch has come.
type Position[P any] interface{ Compare(P) int }

// An Index is a Position in a log.
type Index uint64

// Compare orders indexes as cmp.Compare does.
func (i Index) Compare(other Index) int { return cmp.Compare(i, other) }

// A Branch has all that the one before it had up to and including From.
type Branch[P Position[P]] struct {
	ID   ID
	From P
}

// A Lineage lists the branches that have led to the present, oldest first. It is replaced, never changed.
// Nothing is known of what came before the first one's From.
type Lineage[P Position[P]] []Branch[P]

// Tip returns the present branch, or zero if there is none.
func (l Lineage[P]) Tip() ID {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].ID
}

// Has reports whether the branch is one of those that the lineage remembers.
func (l Lineage[P]) Has(branch ID) bool { return l.index(branch) >= 0 }

func (l Lineage[P]) index(branch ID) int {
	return slices.IndexFunc(l, func(b Branch[P]) bool { return b.ID == branch })
}

// Fork returns the lineage of what goes on from a position, which may lie before the present branch began.
func (l Lineage[P]) Fork(id ID, from P) Lineage[P] { return l[max(len(l)+1-Kept, 0):].Extend(id, from) }

// Extend is Fork, but forgets no branch.
func (l Lineage[P]) Extend(id ID, from P) Lineage[P] {
	forked := append(slices.Clone(l), Branch[P]{id, from})
	for i, b := range forked {
		if b.From.Compare(from) > 0 {
			forked[i].From = from
		}
	}
	return forked
}

// BranchAt returns the branch on which the present's own past has a position, or zero if that is not known.
func (l Lineage[P]) BranchAt(at P) ID {
	for _, b := range slices.Backward(l) {
		if b.From.Compare(at) < 0 {
			return b.ID
		}
	}
	return 0
}

// Kinship is how a copy stands to the present.
type Kinship uint8

// Only an Ancestor is sure to hold nothing that the present lacks.
const (
	Unknown  Kinship = iota // it is older than all that the lineage remembers
	Ancestor                // it is on the present branch, or on an earlier one no further than where that was left
	Stray
)

// Judge returns the kinship of the copy that has a position on a branch.
func (l Lineage[P]) Judge(branch ID, at P) Kinship {
	next := 1 + l.index(branch)
	switch {
	case len(l) == 0:
		return Unknown
	case next == len(l):
		return Ancestor
	case at.Compare(l[next].From) > 0:
		return Stray
	case next == 0:
		return Unknown
	}
	return Ancestor
}

// A Copy carries the lineage that it was made in, and is At a position on its tip.
type Copy[P Position[P]] struct {
	Lineage Lineage[P] `cbor:",omitempty"`
	At      P          `cbor:",omitzero"`
}

// Diverges reports whether each copy is known to hold something that the other lacks.
func (c Copy[P]) Diverges(other Copy[P]) bool {
	strays := func(a, from Copy[P]) bool {
		return len(from.Lineage) == 0 && len(a.Lineage) > 0 || from.Lineage.Judge(a.Lineage.Tip(), a.At) == Stray
	}
	return strays(c, other) && strays(other, c)
}

// A Log is a Copy of a log, with the time at which its last branch began.
type Log struct {
	Copy[Index]
	Branched time.Time `cbor:",omitzero"`

	// Lasting means that no log which goes on from this one forgets its branch.
	Lasting bool `cbor:",omitempty"`
}
