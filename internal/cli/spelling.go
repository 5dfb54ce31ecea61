package cli

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A spelling finds names of one kind in whatever letter case they are typed. It lists them by their folded form.
type spelling map[string][]string

func (s spelling) add(name string) {
	if key := cluster.Fold(name); !slices.Contains(s[key], name) {
		s[key] = append(s[key], name)
	}
}

// of returns the one known name that can be meant, or else what was typed.
func (s spelling) of(typed string) string {
	if known := s[cluster.Fold(typed)]; len(known) == 1 {
		return known[0]
	}
	return typed
}

// twin returns a known name that differs from this one only in letter case, or "".
func (s spelling) twin(name string) string { return cluster.Twin(name, s[cluster.Fold(name)]) }
