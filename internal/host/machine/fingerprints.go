package machine

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// prints holds, for each page, a fingerprint of the very bytes whose hash a tree has. That of zeros is zero.
// A fingerprint takes about a fifth of a hash's time, which lets a pause read all of a memory. It is not cryptographic,
// so it only adds to the tracker: a page which that reports is always hashed.
type prints []atomic.Uint64

var zerosPrint = xxh3.Hash(make([]byte, page.Size))

func fingerprint(content []byte) uint64 { return xxh3.Hash(content) ^ zerosPrint }

// sum is Sum, and notes the page's fingerprint unless p is nil. The content may be changing.
func (p prints) sum(n page.Number, content []byte) page.Hash {
	if p == nil {
		return Sum(content)
	}
	still := [page.Size]byte(content)
	p[n].Store(fingerprint(still[:]))
	return Sum(still[:])
}
