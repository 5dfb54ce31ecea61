package gateway

import (
	"os"

	"golang.org/x/sys/windows"
)

// isOwn is true, since here each user has a temporary folder of their own.
func isOwn(string) bool { return true }

// tryLock takes a lock that lasts until the file is closed.
func tryLock(f *os.File) bool {
	return windows.LockFileEx(windows.Handle(f.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, new(windows.Overlapped)) == nil
}
