package memory

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ProtectIn is Mapping.Protect for a child process that has mapped the start of the region, and knows nothing of tracking.
// Nobody may be waiting for the child meanwhile. It also fails where a process may not trace its children.
//
// A userfaultfd belongs to the process that opened it, but any process may use it. So the child is made to open one.
func (r *Region) ProtectIn(pid int) (View, error) {
	mapping, err := r.mappingIn(pid)
	if err != nil {
		return View{}, err
	}
	theirs, err := callIn(pid, unix.SYS_USERFAULTFD, uffdFlags)
	if err != nil {
		return View{}, fmt.Errorf("open a userfaultfd in process %d: %w", pid, err)
	}
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return View{}, fmt.Errorf("open process %d: %w", pid, err)
	}
	defer unix.Close(pidfd)
	ours, err := unix.PidfdGetfd(pidfd, theirs, 0)
	if err != nil {
		return View{}, fmt.Errorf("copy the userfaultfd of process %d: %w", pid, err)
	}
	defer unix.Close(ours) // the child's keeps the protection
	return protect(uintptr(ours), strconv.Itoa(pid), uint64(mapping.StartAddr), uint64(mapping.EndAddr-mapping.StartAddr))
}

// mappingIn insists on one mapping, since writes through any other would be missed.
func (r *Region) mappingIn(pid int) (*procfs.ProcMap, error) {
	var file unix.Stat_t
	err := control(r.file, func(fd int) error { return unix.Fstat(fd, &file) })
	process, finding := procfs.NewProc(pid)
	if err = errors.Join(err, finding); err != nil {
		return nil, err
	}
	maps, err := process.ProcMaps()
	if err != nil {
		return nil, err
	}
	maps = slices.DeleteFunc(maps, func(m *procfs.ProcMap) bool { return m.Dev != file.Dev || m.Inode != file.Ino })
	if len(maps) != 1 || maps[0].Offset != 0 {
		return nil, fmt.Errorf("process %d does not map the memory once, from its start", pid)
	}
	return maps[0], nil
}
