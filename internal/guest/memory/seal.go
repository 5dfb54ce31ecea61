package memory

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// ErrSealed is the answer to a write that the guest's tracker would not see.
var ErrSealed = errors.New("the memory is sealed: only its guest may write it")

// Seal leaves the mappings that exist as the only way to change the region. No process can write to its file, punch a hole in it
// or map it for writing again, and Write and Zero fail. It is quick, and no write may be under way.
//
// A region that an earlier release made cannot be sealed against other processes.
func (r *Region) Seal() error {
	r.sealed.Store(true)
	return control(r.file, func(fd int) error {
		seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
		if err == nil && seals&unix.F_SEAL_SEAL == 0 {
			_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_FUTURE_WRITE|unix.F_SEAL_SEAL)
		}
		if err != nil {
			return fmt.Errorf("seal memory: %w", err)
		}
		return nil
	})
}

// Sealed reports whether Write and Zero fail.
func (r *Region) Sealed() bool { return r.sealed.Load() }

// Disarm follows Seal, and makes the mapping through which this process has filled the region one for reading.
// It takes some milliseconds for each GiB. The pages stay mapped, which makes the next pass over them twice as fast.
func (r *Region) Disarm() error {
	const step = 4096 // pages; the kernel locks the process's address space meanwhile
	for first := 0; first < r.pages; first += step {
		var err error
		if mapping := r.Visit(page.Number(first), min(step, r.pages-first), func(run []byte) { err = unix.Mprotect(run, unix.PROT_READ) }); mapping != nil || err != nil {
			return errors.Join(mapping, err)
		}
	}
	return nil
}

func (r *Region) protection() int {
	if r.sealed.Load() {
		return unix.PROT_READ
	}
	return unix.PROT_READ | unix.PROT_WRITE
}

// Disarm makes the mapping's pages before end ones for reading. That is for a process whose writes to those are not tracked.
func (m *Mapping) Disarm(end page.Number) error {
	return unix.Mprotect(m.Bytes[:end.Offset()], unix.PROT_READ)
}
