package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortStallsPushOutNoneOfTheLatestReboots(t *testing.T) {
	kept := func(f fixture, stalls string) (causes string) {
		var h History
		for _, cause := range stalls {
			(&txn{State: f.State}).stall(&h, Stall{Cause: fmt.Sprintf("%c", cause), Rebooted: cause < 'a'})
		}
		for _, s := range h.Stalls {
			causes += s.Cause
		}
		return causes
	}
	f := newFixture(t, 3)
	require.Equal(t, "cdefghij", kept(f, "Abcdefghij"), "as the release before has it")
	f = f.upgraded()
	require.Equal(t, "Adefghij", kept(f, "Abcdefghij"))
	require.Equal(t, "CDEFjklm", kept(f, "ABCDEFghijklm"))
	require.Equal(t, "CDEFGHIJ", kept(f, "aBCDEFGHIJ"))
}
