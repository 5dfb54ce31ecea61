package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhichMismatchesRebootADesktop(t *testing.T) {
	id := specOf("ann").ID
	for name, c := range map[string]struct {
		version int
		found   Mismatch
		reboots bool
	}{
		"of its memory":             {Version4, Mismatch{ID: id, Epoch: 2}, true},
		"passed on by version 3":    {Version4, Mismatch{}, true},
		"from before its boot":      {Version4, Mismatch{ID: id, Epoch: 1}, false},
		"of a namesake":             {Version4, Mismatch{ID: "0b", Epoch: 2}, false},
		"in a ledger of version 3 ": {GuardedSince, Mismatch{ID: id, Epoch: 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.Version = c.version
			f.create("ann")
			f.do(Start{Name: "ann", Epoch: 1})
			f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
			f.Desktop("ann").Highest = 2 // as the move's arrival left it
			c.found.Name, c.found.MoveID = "ann", "m"
			f.do(c.found)
			d := f.Desktop("ann")
			require.Equal(t, c.reboots, !d.Started && d.Outage.Rebooted)

			f.do(Start{Name: "ann", Epoch: d.Epoch})
			f.do(c.found)
			require.Equal(t, d.Epoch, f.Desktop("ann").Epoch, "a repeat has rebooted it")
		})
	}
}

func TestAMismatchIsOwedOnceUntilANodeOfAnyVersionConfirmsIt(t *testing.T) {
	f, found := newFixture(t, 3).upgraded(), Mismatch{Name: "ann", MoveID: "m", ID: "0a", Epoch: 2}
	f.do(OweMismatch{found})
	f.do(OweMismatch{found})
	f.do(MismatchDelivered{Mismatch{Name: "ann", MoveID: "another"}})
	require.Equal(t, []Mismatch{found}, f.OwedMismatches)
	f.do(MismatchDelivered{Mismatch{Name: "ann", MoveID: "m"}})
	require.Nil(t, f.OwedMismatches)
}
