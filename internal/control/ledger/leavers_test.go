package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// A site that denies a Presumption ends its user's tokens at the desktop that made it.
func TestASiteVouchesForAUsersDesktopHoweverManyHaveLeftSince(t *testing.T) {
	f := annsFixture(t).upgraded()
	f.do(SetUser{Name: "ann", User: "ann", Generation: PerPerson})
	leaves := func(name string) {
		f.do(RequestMove{Name: name, ID: name, To: "b"})
		require.NoError(t, f.as(f.Desktop(name), Open{Name: name, Epoch: f.Desktop(name).Epoch, MoveID: name, To: "b/1"}))
		f.do(Close{Name: name, Epoch: f.Desktop(name).Attempt.Epoch, Moved: true})
	}
	leaves("ann")
	for i := range keptLeavers {
		require.True(t, f.Keeps("ann", PerPerson))
		name := fmt.Sprint("other", i)
		require.NoError(t, f.as(f.create(name), Start{Name: name, Epoch: 1}))
		leaves(name)
	}
	openbug.Shows(t, "guess-outlives-lost-site", func(t openbug.T) { require.True(t, f.Keeps("ann", PerPerson)) })
}
