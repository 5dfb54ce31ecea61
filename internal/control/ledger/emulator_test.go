package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestAVirtualMachineIsChargedForItsEmulator(t *testing.T) {
	const memory = 4 << 30
	vm := func(name string) Spec { return Spec{ID: name + "0", Guest: guest.Emulated, MemoryBytes: memory} }
	whole := memory + Overhead(guest.Emulated, memory)
	require.Greater(t, whole, memory+guest.CodeCache(memory))
	create := func(f fixture) {
		f.do(Create{Name: "ann", Spec: vm("ann")})
		f.do(Grant{Name: "ann", ID: vm("ann").ID, Epoch: 1})
	}
	charged := func(f fixture) int64 { return f.Load(f.Desktop("ann").Host.Node).Memory }
	keep := Keep{Sighting: Sighting{Name: "bob", ID: vm("bob").ID, Site: "b", Epoch: 1}, Spec: vm("bob")}

	t.Run("as it is created", func(t *testing.T) {
		f := newSizedFixture(t, 3, whole).upgraded()
		create(f)
		require.Equal(t, whole, charged(f))
	})
	t.Run("nodes with room for its memory alone take none", func(t *testing.T) {
		f := newSizedFixture(t, 3, whole-1).upgraded()
		require.ErrorIs(t, f.commit(f.batch("a/1", Create{Name: "ann", Spec: vm("ann")}))[0], ErrFull)
		require.ErrorIs(t, f.commit(f.batch("a/1", keep))[0], ErrFull)
	})
	t.Run("one from before the upgrade is charged only from its next start", func(t *testing.T) {
		f := newSizedFixture(t, 3, whole)
		create(f)
		f.upgraded().do(Barrier{})
		require.EqualValues(t, memory, charged(f))
		f.do(SetPower{Name: "ann"})
		require.Zero(t, charged(f))
		f.do(SetPower{Name: "ann", On: true})
		require.Equal(t, whole, charged(f))
	})
}
