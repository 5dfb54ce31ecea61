package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	canaryInterval = 100 * time.Millisecond
	slowSync       = 100 * time.Millisecond
)

// watchDisk syncs a block of its own in dir now and then, until ctx ends, and returns the longest that took.
// All nodes share the machine's disk, so its stalls look like theirs. This tells them apart, and excuses nothing.
func (r *run) watchDisk(ctx context.Context, dir string) (longest time.Duration, err error) {
	file, err := os.CreateTemp(dir, "canary")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	for block := make([]byte, page.Size); clock.Sleep(ctx, canaryInterval) == nil; {
		began := r.now()
		if _, err := file.WriteAt(block, 0); err != nil {
			return longest, err
		}
		if err := file.Sync(); err != nil {
			return longest, fmt.Errorf("sync the machine's own disk: %w", err)
		}
		took := r.now().Sub(began)
		if longest = max(longest, took); took > slowSync {
			r.log.Warn("the machine's own disk was slow to sync", "at", r.when(began), "took", took)
		}
	}
	return longest, nil
}

// syncDisk writes out all that is waiting for the file system of dir.
func syncDisk(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(f.Fd())))
}
