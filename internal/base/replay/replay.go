// Package replay tells a numbered packet that is new from one that has been seen.
package replay

// windowSize is how many later packets may overtake one that is still accepted.
const windowSize = 4096

// A Window remembers the latest numbers. The zero value has seen none.
type Window struct {
	highest uint64
	seen    [windowSize / 64]uint64 // bit n%windowSize, for n in (highest-windowSize, highest]
}

// Admit reports whether n is new, and makes it old.
func (w *Window) Admit(n uint64) bool {
	if n > w.highest {
		for i := range min(n-w.highest, windowSize) {
			word, bit := w.slot(n - i)
			*word &^= bit
		}
		w.highest = n
	}
	word, bit := w.slot(n)
	if w.highest-n >= windowSize || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

func (w *Window) slot(n uint64) (word *uint64, bit uint64) {
	return &w.seen[n%windowSize/64], 1 << (n % 64)
}
