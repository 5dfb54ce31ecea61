package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAWordThatItMatchedVerifiesAMove(t *testing.T) {
	id := specOf("ann").ID
	for name, c := range map[string]struct {
		version              int
		then                 Command
		verified, unverified bool
	}{
		"silence":              {Version5, Barrier{}, false, true},
		"no check":             {Version5, Close{Name: "ann", Epoch: 2, Moved: true, Report: &Report{}}, false, true},
		"a check":              {Version5, Close{Name: "ann", Epoch: 2, Moved: true, Report: &Report{Checked: true}}, true, false},
		"a full hash":          {Version5, Match{Name: "ann", ID: id, Epoch: 2}, true, false},
		"another move's":       {Version5, Match{Name: "ann", ID: id, Epoch: 1}, false, true},
		"a namesake's":         {Version5, Match{Name: "ann", ID: "0b", Epoch: 2}, false, true},
		"a mismatch":           {Version5, Mismatch{Name: "ann", MoveID: "m", ID: id, Epoch: 2}, false, false},
		"a check in version 4": {Version4, Close{Name: "ann", Epoch: 2, Moved: true, Report: &Report{Checked: true}}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.Version = c.version
			f.create("ann")
			f.do(Start{Name: "ann", Epoch: 1})
			r := f.Desktop("ann").Replicas
			f.do(RequestMove{Name: "ann", ID: "m", To: f.Site, ToNode: r[1].Node})
			f.do(Open{Name: "ann", Epoch: 1, MoveID: "m", To: r[1].Node, Replicas: append(r[1:3:3], r[0])})
			f.do(Close{Name: "ann", Epoch: 2, Moved: true})
			f.do(c.then)
			d := f.Desktop("ann")
			require.Equal(t, c.verified, d.Move("m").Verified)
			require.Equal(t, c.unverified, len(d.UnverifiedMoves()) > 0)
			require.False(t, d.Move("m").Report.Checked, "a node of version 4 would drop it")
		})
	}
}
