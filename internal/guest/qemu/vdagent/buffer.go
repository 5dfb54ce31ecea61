package vdagent

// MaxText is the length, in UTF-8, of the longest text that the clipboard takes.
const MaxText = 96 << 10

// A Buffer holds such a text and what frames it, in memory that moves with the guest.
type Buffer struct {
	length uint64
	bytes  [MaxText + 2<<10]byte
}

// Bytes returns what it holds, in place.
func (b *Buffer) Bytes() []byte { return b.bytes[:b.length] }

// Append adds all of p, or if that does not fit none.
func (b *Buffer) Append(p []byte) (fits bool) {
	if fits = len(p) <= len(b.bytes[b.length:]); fits {
		b.length += uint64(copy(b.bytes[b.length:], p))
	}
	return fits
}

// Reset leaves nothing behind, since a text may be a password.
func (b *Buffer) Reset() {
	clear(b.Bytes())
	b.length = 0
}
