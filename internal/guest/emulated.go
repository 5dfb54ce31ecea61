package guest

// Emulated is the kind of guest that is a virtual machine.
const Emulated = "qemu"

// CodeCache returns how much translated code the emulator of a guest with so much memory may keep.
// It must fit in what ledger.Overhead charges.
func CodeCache(memory int64) int64 { return min(max(memory/16, 32<<20), 1<<30) }
