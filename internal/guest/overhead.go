package guest

// Emulated is the kind of guest that is a virtual machine.
const Emulated = "qemu"

// CodeCache returns how much translated code the emulator of a guest with so much memory may keep.
func CodeCache(memory int64) int64 { return min(max(memory/16, 32<<20), 1<<30) }

// Overhead returns what a guest's processes need beside its memory. Ledgers place desktops by it, so a change needs a new protocol version.
func Overhead(kind string, memory int64) int64 {
	if kind != Emulated {
		return 0
	}
	const programs = 96 << 20 // the emulator's own heap, and its supervisor's
	return programs + CodeCache(memory)
}
