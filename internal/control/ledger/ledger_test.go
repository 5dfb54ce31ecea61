package ledger

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A move's proposal refers to its sender, whose tables grow with the desktop.
func TestAnAnsweredProposalIsLetGo(t *testing.T) {
	s := newMixedSite(t, map[cluster.Node]int{"a/1": 2, "a/2": 2, "a/3": 2})
	l, tables := s.daemons["a/1"], new([4]error)
	held := weak.Make(tables)
	l.Propose(NameImage{Name: "base"}, func(err error) { tables[0] = err })
	l.Resubmit()
	s.commit()
	runtime.GC()
	require.Nil(t, held.Value())
	require.Contains(t, l.Images, "base")
}
