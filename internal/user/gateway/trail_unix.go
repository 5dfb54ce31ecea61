//go:build unix

package gateway

import (
	"os"

	"golang.org/x/sys/unix"
)

// isOwn reports whether the folder is this user's. Another may have made it, in a temporary folder that all share.
func isOwn(folder string) bool {
	var found unix.Stat_t
	return unix.Lstat(folder, &found) == nil && int(found.Uid) == os.Getuid()
}

// tryLock takes a lock that lasts until the file is closed.
func tryLock(f *os.File) bool { return unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil }
