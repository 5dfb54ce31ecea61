// Package codec turns pages into bytes for the link, and back. Memory and disks use it alike.
//
// A batch depends only on what the receiver held before it. Numbers are unsigned varints:
//
//	batch  = version | pages | 16 bytes of digest | the eight streams, in order | in version 3, four more | any heaps (see heaps.go) | any recipes (see recipe.go)
//	stream = frames | frame...
//	frame  = length | packed length | that much zstd, or the bytes themselves if the two are equal
//
// Version 3 is for level Dense alone. It adds modelled pages (see words.go), whose streams are packed by context mixing (see mix.go).
//
// Like lies beside like, so that a run of neighbouring pages or references is a run of equal bytes.
package codec

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// MaxPages is the most pages that a batch holds.
const MaxPages = 8192

const (
	version, denseVersion = 2, 3

	digestSize = 16
	chunkPages = 128 // one goroutine's share of a batch
)

// The streams. Each has its items in the order of the pages.
const (
	gaps    = iota // for each page, how many numbers are skipped before it
	kinds          // for each page, its kind
	targets        // for each reference or twin, a signed step from the target of the last of that kind; for fromLayer, after a step from its source
	shapes         // for each diff, where its runs lie
	changes        // for each diff, the bytes of its runs
	splices        // for each page that is in full, modelled or heaped, the stretches that are left out
	wholes         // whole and rewritten pages; the dictionary is the old versions of the rewritten
	noises         // noise pages

	clues    // for each word of a modelled page, how to find it
	steps    // for each near pointer among those, its distance from the last
	pointers // the other pointers that no guess matched
	literals // and the other words

	denseStreams
	streamCount = clues
)

// A kind says how a page is sent.
type kind byte

const (
	absent   kind = iota
	fromBase      // the three references equal their Source
	fromDisk
	fromMemory
	zero
	twin       // equal to an earlier page of the batch, whose index is the target
	diff       // its old version with some runs replaced
	whole      // in full
	rewritten  // in full, but compressed with its old version at hand
	noise      // in full, and not worth an effort to compress
	modelled   // word by word, in version 3
	remodelled // that, with its old version at hand
	fromLayer  // a reference to a published layer, only for a receiver that has offered it
	heaped     // through package heap, only for a receiver of protocol version 6
	reheaped   // that, with its old version at hand
	kindCount
)

var (
	// ErrMalformed reports bytes that are not a batch for the volume.
	ErrMalformed = errors.New("malformed batch")

	// ErrMismatch reports a batch whose pages came out other than the sender meant.
	// Most likely the receiver does not hold what the sender thinks it does.
	ErrMismatch = errors.New("the rebuilt pages do not match the batch's digest")
)

// A Source is something that the receiver can copy pages from.
type Source uint32

// The sources.
const (
	None   Source = iota
	Base          // the image
	Disk          // the receiver's copy of the overlay
	Memory        // the receiver's copy of memory

	firstLayer Source = 1 << 31
)

// Layer returns the source that stands for a published layer, whose blocks are numbered by their slots in its file.
func Layer(name page.Hash) Source { return firstLayer | Source(binary.LittleEndian.Uint32(name[:])) }

// IsLayer reports whether the source is a published layer.
func (s Source) IsLayer() bool { return s >= firstLayer }

// A Ref names a page that the receiver holds.
type Ref struct {
	Source Source
	Number page.Number
}

// A Page is one page to send.
type Page struct {
	Number  page.Number
	Hash    page.Hash // page.Absent and page.Zero need nothing more
	Content []byte    // not needed when Same is set
	Same    Ref       // a page with this very content that the receiver holds before this batch
	Old     []byte    // what Held.Old will give the receiver for this page, or nil if that is unknown
	Splices []Splice  // ascending and disjoint, as Matcher.Match finds them

	// Matcher.Recode sets these.
	recipes []recipe // for this page and those that follow
	partial bool     // Content may lack what recipes make

	mayHeap bool // AllowHeaps sets this
}

// HasContent reports whether the page's hash, or a reference, is not enough to send it.
func (p *Page) HasContent() bool {
	return p.Hash != page.Absent && p.Hash != page.Zero && p.Same.Source == None
}

// A Batch is some pages of one memory or disk, as decoded.
type Batch struct {
	Numbers []page.Number // ascending
	Hashes  []page.Hash
	Content []byte // end to end, and zeros for a page that is Absent; from page.Borrow
}

// Held is what the receiver holds, as it was before the batch. Both methods fill all of dst,
// which is one page, and may be called concurrently.
type Held interface {
	// Read reads another page. The number comes from the sender, so Read must check it.
	Read(ref Ref, dst []byte) error

	// Old reads the version that page n replaces: zeros for Absent memory, and the image's block for an Absent overlay block.
	Old(n page.Number, dst []byte) error
}

// digest vouches for the numbers and hashes of count pages.
func digest(count int, at func(i int) (page.Number, page.Hash)) [digestSize]byte {
	list := make([]byte, 0, count*(4+sha256.Size))
	for i := range count {
		n, hash := at(i)
		list = append(binary.LittleEndian.AppendUint32(list, uint32(n)), hash[:]...)
	}
	sum := sha256.Sum256(list)
	return [digestSize]byte(sum[:])
}
