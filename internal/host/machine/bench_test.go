package machine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

func full(b *testing.B) *Machine {
	const size = 256 << 20
	region, err := memory.Create(size)
	require.NoError(b, err)
	b.Cleanup(func() { region.Close() })
	require.NoError(b, region.Write(0, bytes.Repeat(bytes.Repeat([]byte{1}, page.Size), page.Count(size))))
	b.SetBytes(size)
	return &Machine{Guest: blind{&puppet{region: region}}}
}

func BenchmarkAudit(b *testing.B) {
	m := full(b)
	for b.Loop() {
		_, err := m.Audit()
		require.NoError(b, err)
	}
}

func BenchmarkCheck(b *testing.B) {
	m := full(b)
	require.NoError(b, m.Settle())
	for b.Loop() {
		_, err := m.Check(b.Context(), true)
		require.NoError(b, err)
	}
}
