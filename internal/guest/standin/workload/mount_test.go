package workload

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestWhatServicesSavedStaysInPlaceWhenTheDiskGrows(t *testing.T) {
	for _, earlier := range []bool{false, true} {
		t.Run(fmt.Sprint("formatted by an earlier release: ", earlier), func(t *testing.T) {
			p := profile(t, "overlay_mib = 0.1", 1, 16)
			m := boot(t, p)
			require.True(t, m.LendDisk())
			for m.serve() {
			}
			layout, _ := m.Overlay()
			lent := m.s.Disk.Lent
			copy(page.At(m.disk, int(layout.Block(lent))), SavedMagic)
			if earlier {
				clear(m.disk[len(superMagic)+17 : page.Size])
			}

			grown := bootFrom(t, p, append(m.disk, make([]byte, 45*mib)...))
			now, _ := grown.Overlay()
			require.Equal(t, lent, grown.s.Disk.Lent)
			require.Equal(t, layout.Block(lent), now.Block(lent))
		})
	}
}
