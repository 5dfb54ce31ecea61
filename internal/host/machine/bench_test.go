package machine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

func BenchmarkAudit(b *testing.B) {
	const size = 256 << 20
	region, err := memory.Create(size)
	require.NoError(b, err)
	defer region.Close()
	require.NoError(b, region.Write(0, bytes.Repeat(bytes.Repeat([]byte{1}, page.Size), page.Count(size))))
	m := &Machine{Guest: &puppet{region: region}}
	b.SetBytes(size)
	for b.Loop() {
		_, err := m.Audit()
		require.NoError(b, err)
	}
}
