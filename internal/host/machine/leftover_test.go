package machine

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestOnlyTheSameDesktopInheritsMemoryAndOnlyFromAProcessThatHasEnded(t *testing.T) {
	alice := ledger.Spec{Guest: "puppet", ID: "first", MemoryBytes: leastLeftover}
	namesake, grown := alice, alice
	namesake.ID, grown.MemoryBytes = "second", 2*leastLeftover
	for name, c := range map[string]struct {
		spec                                         ledger.Spec
		lives, unreviewed, dropped, sealed, inherits bool
	}{
		"a return": {spec: alice, inherits: true}, "a namesake": {spec: namesake}, "another size": {spec: grown},
		"a sealed memory":       {spec: alice, sealed: true, inherits: true},
		"the old process lives": {spec: alice, lives: true}, "no preloading": {spec: alice, unreviewed: true}, "no room": {spec: alice, dropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			pool := NewPool(map[string]guest.Driver{"puppet": puppeteer{t: t}}, slog.Default(), func(string) {}, func(guest.Guest) {})
			defer pool.Close()
			if !c.unreviewed {
				pool.Leftovers.KeepOnly(func(string) bool { return true })
			}
			old, err := pool.Create(t.Context(), "alice", alice)
			require.NoError(t, err)
			require.NoError(t, old.Fill([]page.Number{1, 2}, bytes.Repeat([]byte{7}, 2*page.Size)))
			audited, err := old.Audit()
			require.NoError(t, err)
			require.NoError(t, pool.Leftovers.Keep(old))
			require.NoError(t, old.Memory().Write(2, bytes.Repeat([]byte{8}, page.Size))) // as it ends
			if c.sealed {
				require.NoError(t, old.Memory().Seal())
			}
			if !c.lives {
				close(old.Guest.(*puppet).done)
			}
			pool.Leftovers.KeepOnly(func(string) bool { return !c.dropped })
			follow := func(n page.Number, fill byte) {
				content := bytes.Repeat([]byte{fill}, page.Size)
				pool.Leftovers.Follow("alice", c.spec, []page.Number{n}, sums(content, page.Sum), content)
				audited.Set(n, Sum(content))
			}
			follow(3, 9)
			follow(4, 9)
			follow(4, 0)
			if c.lives {
				untouched, err := old.Audit()
				require.NoError(t, err)
				require.Equal(t, (&model{1: 7, 2: 8}).root(), untouched.Root())
			}

			next, err := pool.Receive(t.Context(), "alice", c.spec, "")
			require.NoError(t, err)
			require.Empty(t, pool.Leftovers.Desktops())
			require.Equal(t, !c.inherits, next.Blank())
			follow(1, 9) // too late
			if c.inherits {
				next.Expect(audited)
			}
			require.NoError(t, next.Settle())
			var want model
			if c.inherits {
				want = model{1: 7, 2: 8, 3: 9}
			}
			if c.sealed {
				want = model{1: 7, 2: 8}
			}
			require.Equal(t, want.root(), next.Tree().Root())
			writable, err := next.Memory().Map()
			require.NoError(t, err, "the new process must be able to write its memory")
			require.NoError(t, writable.Close())
		})
	}
}
