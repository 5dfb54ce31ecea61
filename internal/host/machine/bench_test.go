package machine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

func full(b *testing.B, size int64) *Machine {
	region, err := memory.Create(size)
	require.NoError(b, err)
	b.Cleanup(func() { region.Close() })
	for n := range page.Number(region.Pages()) {
		require.NoError(b, region.Write(n, ones))
	}
	b.SetBytes(size)
	return &Machine{Guest: blind{&puppet{region: region}}}
}

func BenchmarkAudit(b *testing.B) {
	m := full(b, smallMemory)
	for b.Loop() {
		_, err := m.Audit()
		require.NoError(b, err)
	}
}

// BenchmarkCheck needs 8 GiB of RAM.
func BenchmarkCheck(b *testing.B) {
	for _, size := range []int64{smallMemory, 8 << 30} {
		b.Run(fmt.Sprint(size>>20, "MiB"), func(b *testing.B) {
			m := full(b, size)
			require.NoError(b, m.Settle())
			root := m.Tree().Root()
			for b.Loop() {
				require.NoError(b, m.Verify(b.Context(), root))
			}
		})
	}
}

func BenchmarkCheckOfUnusedMemory(b *testing.B) {
	m := sparse(b, 8<<30)
	root := m.Tree().Root()
	for b.Loop() {
		require.NoError(b, m.Verify(b.Context(), root))
	}
}
