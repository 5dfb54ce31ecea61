package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestAVirtualMachineIsChargedForItsEmulator(t *testing.T) {
	f, spec := newFixture(t, 3).upgraded(), specOf("ann")
	spec.Guest = "qemu"
	f.do(Create{Name: "ann", Spec: spec})
	f.do(Grant{Name: "ann", ID: spec.ID, Epoch: 1})
	host := f.Desktop("ann").Host.Node
	charged := f.Nodes[host].Memory - f.Free(host)
	require.GreaterOrEqual(t, charged, spec.MemoryBytes)
	openbug.Shows(t, "emulator-memory-not-counted", func(t openbug.T) { require.Greater(t, charged, spec.MemoryBytes) })
}
