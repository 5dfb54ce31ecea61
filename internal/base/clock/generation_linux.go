package clock

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// VMClock is the device in which a hypervisor tells Linux of a virtual machine's time.
const VMClock = "/dev/vmclock0"

// Its page has these at fixed places, little-endian (linux/vmclock-abi.h).
const (
	vmclockMagic      = 0x4b4c4356
	vmclockFlags      = 24
	vmclockGeneration = 104
	vmclockSize       = 112

	countsGenerations = 1 << 8 // among the flags
)

// Generations maps the device, for as long as the process lives. The function that it returns costs one load, and gives a number which
// changes whenever the machine is loaded from a snapshot. That is always zero where no hypervisor says so.
func Generations(device string) (func() uint64, error) {
	none := func() uint64 { return 0 }
	file, err := os.Open(device)
	if errors.Is(err, os.ErrNotExist) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	defer file.Close()
	page, err := unix.Mmap(int(file.Fd()), 0, vmclockSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return none, fmt.Errorf("map %s: %w", device, err)
	}
	word := func(at int) uint64 { return atomic.LoadUint64((*uint64)(unsafe.Pointer(&page[at]))) }
	if uint32(word(0)) != vmclockMagic || word(vmclockFlags)&countsGenerations == 0 {
		return none, unix.Munmap(page)
	}
	return func() uint64 { return word(vmclockGeneration) }, nil
}
