package watch

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const pageSize = 4096

// A process is a stand-in or a virtual machine's supervisor, with its control page mapped for reading.
type process struct {
	pid, pidfd int
	node       string
	arriving   bool // it was started to take over the memory of another
	control    []byte
	memory     *os.File // not mapped, since that would fill its holes
	found      history.Instant
	idle       history.Instant // when it was last known not to run
}

// controlPage is the start of the page that a desktop's process obeys.
type controlPage struct {
	until            atomic.Int64 // the lease, on CLOCK_BOOTTIME
	epoch            atomic.Uint64
	command, retired atomic.Uint32 // command counts resumes and pauses in turn
}

func (p *process) page() *controlPage { return (*controlPage)(unsafe.Pointer(&p.control[0])) }

func (p *process) alive() bool {
	fds := []unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(fds, 0); err == nil {
			return fds[0].Revents == 0
		}
	}
}

func (p *process) mayRun() bool {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // fails only for an unknown clock
	c := p.page()
	return c.command.Load()%2 == 1 && c.retired.Load() == 0 && c.epoch.Load() != 0 && now.Nano() < c.until.Load() && p.alive()
}

// hasTouchedMemory reports whether the process's own page tables have a page of its memory. What a daemon writes there adds none.
func (p *process) hasTouchedMemory() bool {
	var file unix.Stat_t
	if unix.Fstat(int(p.memory.Fd()), &file) != nil {
		return false
	}
	return slices.ContainsFunc(mapping.FindAllSubmatch(procFile(p.pid, "smaps"), -1), func(match [][]byte) bool {
		return string(match[1]) == fmt.Sprint(file.Ino) && string(match[2]) != "0"
	})
}

func (p *process) close() {
	unix.Close(p.pidfd)
	_, _ = unix.Munmap(p.control), p.memory.Close() // either may be nil
}

var (
	desktopName = regexp.MustCompile(`"Desktop":"([^"]+)"`)
	arriving    = regexp.MustCompile(`"Arriving":(\w+)`)
	nodeName    = regexp.MustCompile("\x00DRIFTDESK_NODE=([^\x00]+)")
	mapping     = regexp.MustCompile(`(?s) (\d+) +/memfd:.*?\nRss: +(\d+)`) // its inode, and its resident KiB
)

// command returns the first argument of a process.
func command(pid int) string {
	_, arguments, _ := bytes.Cut(procFile(pid, "cmdline"), []byte{0})
	first, _, _ := bytes.Cut(arguments, []byte{0})
	return string(first)
}

// variable returns what a pattern captures of a process's environment.
func variable(pid int, pattern *regexp.Regexp) string {
	if match := pattern.FindSubmatch(procFile(pid, "environ")); match != nil {
		return string(match[1])
	}
	return ""
}

// attach returns nil unless the process has made both its regions.
func attach(pid int) *process {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	p := &process{pid: pid, pidfd: pidfd, node: variable(pid, nodeName), arriving: variable(pid, arriving) == "true", found: history.Now()}
	descriptors, _ := filepath.Glob(procPath(pid, "fd/*"))
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, "/memfd:") {
			p.openRegion(path)
		}
	}
	if p.node == "" || p.control == nil || p.memory == nil {
		p.close()
		return nil
	}
	return p
}

func (p *process) openRegion(path string) {
	f, err := os.Open(path)
	if err != nil {
		return
	}
	switch info, err := f.Stat(); {
	case err != nil:
	case info.Size() > pageSize && p.memory == nil:
		p.memory = f
		return
	case info.Size() == pageSize && p.control == nil:
		p.control, _ = unix.Mmap(int(f.Fd()), 0, pageSize, unix.PROT_READ, unix.MAP_SHARED)
	}
	f.Close()
}

// processIDs returns those of the machine.
func processIDs() (all []int) {
	proc, err := os.Open("/proc")
	if err != nil {
		return nil
	}
	defer proc.Close()
	names, _ := proc.Readdirnames(0) // one that is missed is found at the next look
	for _, name := range names {
		if pid, err := strconv.Atoi(name); err == nil {
			all = append(all, pid)
		}
	}
	return all
}

// parent returns 0 if the process has ended.
func parent(pid int) (id int) {
	_, line, _ := bytes.Cut(procFile(pid, "status"), []byte("\nPPid:"))
	_, _ = fmt.Sscan(string(line), &id)
	return id
}

func isDescendant(pid int) bool {
	for pid > 1 && pid != os.Getpid() {
		pid = parent(pid)
	}
	return pid == os.Getpid()
}

// processorTime returns what a process's threads have used, or 0 if it has ended.
func processorTime(pid int) time.Duration {
	const scheduledTime = 2 // CPUCLOCK_SCHED, as clock_getcpuclockid(3) would add it
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduledTime), &used)
	return time.Duration(used.Nano())
}

// procFile is empty if the process has ended.
func procFile(pid int, name string) []byte {
	content, _ := os.ReadFile(procPath(pid, name))
	return content
}

func procPath(pid int, name string) string { return fmt.Sprint("/proc/", pid, "/", name) }
