package qemu

import (
	"unsafe"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/lan"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/vnc"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// Reserve is how much of a desktop's memory, at its end, is the supervisor's and not the virtual machine's.
const Reserve = 32 * mib

const videoMemory = 16 * mib

// flashReserve lies before the Reserve of a UEFI machine, and has the devices' slots for its flash.
const flashReserve = 4 * mib

// A reserve is the layout of that memory, which a supervisor of the release before reads too, but for the parts that it left as zeros. All zeros has never run.
// Each array starts on a page boundary, and takes RAM only as far as it has been used.
type reserve struct {
	booted cluster.Epoch
	model  model
	clock  reading
	locks  vnc.Locks

	unstarted bool // no operating system had started, as of heldAt
	_         [5]byte
	heldAt    reading // clock, when lan last noted its holders: a supervisor of the release before changes only clock
	ranOn     platform
	storedAt  reading // clock, when the disk last had all that the firmware and the TPM had confirmed
	_         [page.Size - 104]byte

	devices  devices
	console  transcript
	sessions [10*mib + 256<<10]byte // as sessionPlan has it
	lan      lan.State

	agent     vdagent.State
	transfers vnc.Transfers
}

var sessionPlan = session.NewPlan(32 * mib)

func reserveIn(memory []byte) *reserve {
	const _ = Reserve - unsafe.Sizeof(reserve{})
	return (*reserve)(unsafe.Pointer(&memory[len(memory)-Reserve]))
}

func flashSlotsIn(memory []byte, b Board) []slot {
	return unsafe.Slice((*slot)(memory[int64(len(memory))-b.reserved():]), (b.reserved()-Reserve)/page.Size)
}
