package preload

import (
	"github.com/prometheus/procfs"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// RAM is scarce once less than this part of it is available, unless that is still ample.
const scarcePart, ample = 3, 16 << 30

// scarce reports whether the machine is short of RAM, whatever the node's settings say. Other nodes or programs may share it.
func scarce() bool {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return true
	}
	ram, err := fs.Meminfo()
	if err != nil || ram.MemTotalBytes == nil || ram.MemAvailableBytes == nil {
		return true
	}
	limit := min(*ram.MemTotalBytes, uint64(config.MemoryLimit()))
	return *ram.MemTotalBytes-*ram.MemAvailableBytes > limit-min(limit/scarcePart, ample)
}
