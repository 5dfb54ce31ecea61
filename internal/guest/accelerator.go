package guest

import "strings"

// An Accelerator is what executes a virtual machine's instructions. A guest keeps the one that it booted with,
// since its kernel chose its clocks and its kind of processor by it. It is empty for other guests, and for one of protocol version 5, which does not say.
type Accelerator string

// Emulation is the same on every node.
const Emulation Accelerator = "tcg"

// KVM shows a guest the vendor of its node's processor, such as GenuineIntel.
func KVM(vendor string) Accelerator { return Accelerator("kvm/" + vendor) }

// Name returns what QEMU calls it.
func (a Accelerator) Name() string {
	name, _, _ := strings.Cut(string(a), "/")
	return name
}

// Continues reports whether a process that was started with a can take over a guest that booted with another.
func (a Accelerator) Continues(booted Accelerator) bool {
	return a == booted || a == Emulation && booted == ""
}

// An Accelerated is a Driver whose guests have an Accelerator. Its methods may wait a few seconds, once.
type Accelerated interface {
	Driver

	// Fastest returns the best that this node has.
	Fastest() Accelerator

	// Match says why this node cannot continue a guest that booted with the given one, if it cannot.
	Match(Accelerator) error
}
