package machine

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestALeftoverGivesOnlyItsOwnDesktopOnlyThePagesThatAreWanted(t *testing.T) {
	alice := ledger.Spec{Guest: "puppet", ID: "first", MemoryBytes: leastLeftover}
	namesake := alice
	namesake.ID = "second"
	for name, c := range map[string]struct {
		spec                                 ledger.Spec
		unreviewed, dropped, grown, inherits bool
	}{
		"a return": {spec: alice, inherits: true}, "a namesake": {spec: namesake}, "another size": {spec: alice, grown: true},
		"no preloading": {spec: alice, unreviewed: true}, "no room": {spec: alice, dropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			pool := NewPool(map[string]guest.Driver{"puppet": puppeteer{t: t}}, slog.Default(), func(string) {}, func(guest.Guest) {})
			defer pool.Close()
			if !c.unreviewed {
				pool.Leftovers.KeepOnly(func(string) bool { return true })
			}
			old, err := pool.Create(t.Context(), "alice", alice)
			require.NoError(t, err)
			require.NoError(t, old.Fill([]page.Number{1, 2, 3, 4}, bytes.Repeat([]byte{7}, 4*page.Size)))
			audited, err := old.Audit()
			require.NoError(t, err)
			require.NoError(t, pool.Leftovers.Keep(old, audited))
			require.NoError(t, old.Memory().Write(2, bytes.Repeat([]byte{8}, page.Size))) // as it ends
			require.NoError(t, old.Memory().Seal())
			close(old.Guest.(*puppet).done)
			<-old.Guest.(*puppet).closed
			pool.Leftovers.KeepOnly(func(string) bool { return !c.dropped })

			next, err := pool.Receive(t.Context(), "alice", c.spec, "")
			require.NoError(t, err)
			size := pages
			if c.grown {
				size++
			}
			poured, err := pool.Leftovers.Pour(t.Context(), next, (&model{1: 7, 2: 7, 3: 9, 5: 9}).tree(size), pace.Begin)
			require.NoError(t, err)
			require.Empty(t, pool.Leftovers.Desktops())
			require.NoError(t, next.Settle())
			var said, held model
			if c.inherits {
				said, held = model{1: 7, 2: 7}, model{1: 7, 2: 8}
			}
			require.Equal(t, said.tree(size).Root(), poured.Root())
			require.Equal(t, held.root(), next.Tree().Root())
		})
	}
}
