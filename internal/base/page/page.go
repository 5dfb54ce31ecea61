// Package page defines the 4 KiB unit in which memory and disks are tracked,
// hashed, stored and sent.
package page

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
)

// Size is the length of a memory page and of a disk block, in bytes.
const Size = 4096

// A Number is the index of a page in a region or a disk, which limits both to 16 TiB.
type Number uint32

// Offset returns the position of the page's first byte.
func (n Number) Offset() int64 { return int64(n) * Size }

// Count returns how many pages it takes to hold size bytes.
func Count(size int64) int { return int((size + Size - 1) / Size) }

// A Hash is a SHA-256 digest: of a page, of a hash tree or of a layer.
type Hash [sha256.Size]byte

var (
	zeros [Size]byte

	// Absent stands for a page that shows what lies beneath it: zeros in memory,
	// and the image's block in an overlay. It is the zero value of Hash.
	Absent Hash

	// Zero is the hash of a page of zeros.
	Zero = Hash(sha256.Sum256(zeros[:]))
)

// IsZero reports whether p is a whole page of zeros.
func IsZero(p []byte) bool { return bytes.Equal(p, zeros[:]) }

// Sum returns the hash of a page.
func Sum(p []byte) Hash {
	if IsZero(p) {
		return Zero
	}
	return sha256.Sum256(p)
}

// ParseHash reads a hash in the form that String writes.
func ParseHash(s string) (Hash, error) {
	b, err := hex.DecodeString(s)
	if err != nil || len(b) != sha256.Size {
		return Absent, fmt.Errorf("%.80q is not a SHA-256 hash of 64 hex digits", s)
	}
	return Hash(b), nil
}

// String returns the hash as 64 hex digits.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Short returns the first 12 hex digits, for people to read.
func (h Hash) Short() string { return hex.EncodeToString(h[:6]) }

// At returns the i'th page of buf.
func At(buf []byte, i int) []byte { return buf[i*Size : (i+1)*Size : (i+1)*Size] }

// Runs yields each run of consecutive numbers, as the index of its first and the index after its last.
func Runs(numbers []Number) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from, to := 0, 0; from < len(numbers); from = to {
			for to = from + 1; to < len(numbers) && numbers[to] == numbers[to-1]+1; {
				to++
			}
			if !yield(from, to) {
				return
			}
		}
	}
}
