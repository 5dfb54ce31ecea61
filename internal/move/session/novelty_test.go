package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

func TestADesktopWithNewKeysIsOfferedOnlyToNodesThatCanBootIt(t *testing.T) {
	for args, isNew := range map[string]bool{"": false, "cpus = 2\nssh_keys = ['a']\n": false, "reseeded = 1\n": true, "owner = 'ann'\n": true, "owner_generation = 1\n": true} {
		h := protocol.Hello{Spec: ledger.Spec{Args: args}, Stopped: true}
		require.Equal(t, isNew, novelty(h, ledger.Version6) != "", args)
		require.Empty(t, novelty(h, ledger.Version7), args)
		h.DiskOnly = true
		require.Empty(t, novelty(h, ledger.Version6), args)
		require.NotEmpty(t, novelty(h, ledger.Version5), args)
	}
}
