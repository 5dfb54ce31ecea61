package vfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFileSystemIsAsFullAsItsBlocksOrItsInodes(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		inodes, freeInodes uint64
		want               int64
	}{{1000, 900, 100 * mib}, {1000, 3, 3 * mib}, {1000, 0, 0}, {0, 0, 100 * mib}} {
		size, free := spaceOf(unix.Statfs_t{Bsize: mib, Frsize: 1024, Blocks: 200 << 10, Bfree: 110 << 10, Bavail: 100 << 10, Files: c.inodes, Ffree: c.freeInodes})
		require.Equal(t, []int64{190 * mib, c.want}, []int64{size, free}, c)
	}
}
