package memory

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// From linux/userfaultfd.h.
const (
	uffdUserModeOnly = 1
	uffdFlags        = unix.O_CLOEXEC | uffdUserModeOnly
	uffdAPI          = 0xaa

	uffdFeatureWPShmem       = 1 << 12
	uffdFeatureWPUnpopulated = 1 << 13
	uffdFeatureWPAsync       = 1 << 15

	uffdioAPI          = 0xc018aa3f // struct { api, features, ioctls }
	uffdioRegister     = 0xc020aa00 // struct { start, len, mode, ioctls }
	uffdioWriteProtect = 0xc018aa06 // struct { start, len, mode }

	uffdRegisterModeWP     = 1 << 1
	uffdWriteProtectModeWP = 1 << 0
)

// A Mapping is a region in this process's address space.
// Even reading a hole through it fills the hole.
type Mapping struct {
	Bytes []byte
	uffd  *os.File // the protection lasts while this is open
}

// Map maps the whole region for reading and writing. The mapping may outlive r.
func (r *Region) Map() (*Mapping, error) { return r.mapAs(unix.PROT_READ | unix.PROT_WRITE) }

func (r *Region) mapAs(protection int) (*Mapping, error) {
	m := new(Mapping)
	err := control(r.file, func(fd int) (err error) {
		m.Bytes, err = unix.Mmap(fd, 0, r.pages*page.Size, protection, unix.MAP_SHARED)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("map memory: %w", err)
	}
	return m, nil
}

// Protect has the kernel note every later write through this mapping, and through no other.
// It fails before Linux 6.7, and where a sandbox forbids userfaultfd; the mapping is still usable.
func (m *Mapping) Protect() (View, error) {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, uffdFlags, 0, 0)
	if errno != 0 {
		return View{}, fmt.Errorf("open a userfaultfd: %w", errno)
	}
	m.uffd = os.NewFile(fd, "userfaultfd")
	return protect(fd, "self", uint64(uintptr(unsafe.Pointer(&m.Bytes[0]))), uint64(len(m.Bytes)))
}

// protect makes a view of the start of a region, in the process that opened the userfaultfd.
func protect(uffd uintptr, process string, start, length uint64) (View, error) {
	if size := os.Getpagesize(); size != page.Size {
		return View{}, fmt.Errorf("the kernel tracks pages of %d bytes, not %d", size, page.Size)
	}
	for _, call := range []struct {
		request uintptr
		arg     [4]uint64
	}{
		{uffdioAPI, [4]uint64{uffdAPI, uffdFeatureWPAsync | uffdFeatureWPUnpopulated | uffdFeatureWPShmem}},
		{uffdioRegister, [4]uint64{start, length, uffdRegisterModeWP}},
		{uffdioWriteProtect, [4]uint64{start, length, uffdWriteProtectModeWP}},
	} {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uffd, call.request, uintptr(unsafe.Pointer(&call.arg))); errno != 0 {
			return View{}, fmt.Errorf("asynchronous write protection, which needs Linux 6.7: %w", errno)
		}
	}
	pagemap, err := os.Open("/proc/" + process + "/pagemap")
	return View{Pagemap: pagemap, Address: start, Pages: page.Count(int64(length))}, err
}

// Close unmaps the region. Bytes must not be used afterwards.
func (m *Mapping) Close() error {
	err := unix.Munmap(m.Bytes)
	if m.uffd != nil {
		err = errors.Join(err, m.uffd.Close())
	}
	return err
}
