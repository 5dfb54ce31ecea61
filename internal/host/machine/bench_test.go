package machine

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

// The memory is a quarter holes.
func BenchmarkAudit(b *testing.B) {
	const size = 512 << 20
	region, err := memory.Create(size)
	require.NoError(b, err)
	defer region.Close()
	content := bytes.Repeat([]byte{1}, page.Size)
	for n := range page.Number(region.Pages()) {
		if rand.N(4) > 0 {
			require.NoError(b, region.Write(n, content))
		}
	}
	m := &Machine{Guest: &puppet{region: region}}
	for _, name := range []string{"unknown", "fingerprinted"} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(size)
			tree := m.likely()
			for b.Loop() {
				tree, err = m.Audit()
				require.NoError(b, err)
			}
			m.publish(tree)
		})
	}
}
