package workload

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// TextEntropy is how many bytes of a text page are random. The rest are spaces.
const TextEntropy = 1024

var textFiller = bytes.Repeat([]byte{' '}, page.Size-TextEntropy)

// A Key is the secret that decides all content. Different keys give unrelated content.
type Key [32]byte

// NewKey derives a key from a secret, such as a scenario's seed and the version of an image.
func NewKey(secret string) Key { return sha256.Sum256([]byte(secret)) }

// Streams that a key keeps apart.
const (
	streamBase = iota
	streamOverlay
	streamMemory
	streamDisk
	streamPatch
)

// Base fills dst with the base image's blocks from first on: text, and no two alike.
// The image holds Profile.BaseBlocks of them. dst is any number of whole pages.
func (k Key) Base(first page.Number, dst []byte) {
	for p := range slices.Chunk(dst, page.Size) {
		source := k.source(streamBase, 0, uint64(first))
		fillText(p, &source)
		first++
	}
}

// source returns the generator for item n of a stream.
func (k Key) source(stream byte, seed, n uint64) rand.PCG {
	var name [len(k) + 17]byte
	copy(name[:], k[:])
	name[len(k)] = stream
	binary.LittleEndian.PutUint64(name[len(k)+1:], seed)
	binary.LittleEndian.PutUint64(name[len(k)+9:], n)
	sum := xxh3.Hash128(name[:])
	return *rand.NewPCG(sum.Hi, sum.Lo)
}

// A palette is all that decides the content of one desktop's pages. It never changes while the desktop is up.
type palette struct {
	Key        Key
	Seed       uint64
	BaseBlocks int
	Filled     int // the slots below this, the superblock's aside, are written when the disk is formatted
	FillMix    Mix // with this
}

// draw fills p with a page from mix. For a page of zeros it leaves p alone and returns false.
func (c *palette) draw(p []byte, mix *Mix, source *rand.PCG) bool {
	return c.drawBelow(c.Filled, p, mix, source)
}

// drawBelow is draw with only the slots below limit to copy from.
func (c *palette) drawBelow(limit int, p []byte, mix *Mix, source *rand.PCG) bool {
	switch x := uniform(source) * mix.total(); {
	case x < mix.Zero:
		return false
	case x < mix.Zero+mix.Base:
		if c.BaseBlocks == 0 {
			return false
		}
		c.Key.Base(page.Number(below(source, c.BaseBlocks)), p)
	case x < mix.Zero+mix.Base+mix.OwnDisk && limit > firstSlot:
		return c.formatted(firstSlot+below(source, limit-firstSlot), p)
	case x < mix.total()-mix.Random:
		fillText(p, source)
	default:
		fillRandom(p, source)
	}
	return true
}

// formatted is draw for the block that formatting puts in a slot.
func (c *palette) formatted(slot int, p []byte) bool {
	source := c.Key.source(streamOverlay, c.Seed, uint64(slot))
	return c.drawBelow(slot, p, &c.FillMix, &source)
}

func fillText(p []byte, source *rand.PCG) {
	fillRandom(p[:TextEntropy], source)
	copy(p[TextEntropy:], textFiller)
}

func fillRandom(dst []byte, source *rand.PCG) {
	for ; len(dst) >= 8; dst = dst[8:] {
		binary.LittleEndian.PutUint64(dst, source.Uint64())
	}
	for i := range dst {
		dst[i] = byte(source.Uint64())
	}
}
