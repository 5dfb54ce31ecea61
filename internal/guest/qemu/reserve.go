package qemu

import (
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// Reserve is how much of a desktop's memory, at its end, is the supervisor's and not the virtual machine's.
const Reserve = 32 * mib

const videoMemory = 16 * mib

// A reserve is the layout of that memory, which only the same version of the supervisor reads. All zeros has never run.
// Each array starts on a page boundary, and takes RAM only as far as it has been used.
type reserve struct {
	booted cluster.Epoch
	_      [page.Size - 8]byte

	devices  devices
	console  transcript
	sessions [12 * mib]byte // as sessionPlan has it
}

var sessionPlan = session.NewPlan(32 * mib)

func reserveIn(memory []byte) *reserve {
	const _ = Reserve - unsafe.Sizeof(reserve{})
	return (*reserve)(unsafe.Pointer(&memory[len(memory)-Reserve]))
}
