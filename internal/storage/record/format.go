// Package record keeps a checksummed, append-only log in one file.
//
// A record has a head, which Open reads back, and an optional body, which Open
// skips wherever it is known to have reached the disk: its owner reads it in
// place and checks it by its own means. Integers are little-endian, and
// checksums are CRC-32C.
//
//	file     | preamble | record | record | ... | zeros, or a torn tail |
//
//	preamble | "ddlg" | version | watermark | checksum of the 16 bytes before |
//	             4         4          8           4
//
//	record   | checksum | head length | body length | body checksum | head | body |
//	              4            4             4              4
//	                    '------------- what the checksum covers -----------'
//
// A sealed log ends with a summary: a record whose body is its own offset, in eight bytes.
//
// The watermark is an offset up to which the log has been synced. A bad record
// before it is damage, and one after it is a write that a crash cut short.
// It is overwritten once the records are durable, so it is never too high, and Sync
// then syncs it too. This relies on a sector being written whole or not
// at all, as does appending to a sector that holds synced records.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

const (
	magic   = "ddlg"
	version = 1

	// Start is the offset of a log's first record.
	Start = 20

	// Overhead is the space that a record takes besides its head and body.
	Overhead = 16

	// MaxSize is the most that a record's head and body may hold together.
	MaxSize = 1 << 30

	// SummaryOverhead is the space that a summary takes besides its head.
	SummaryOverhead = Overhead + pointerSize

	pointerSize = 8
)

// ErrDamaged means that something which had been synced is no longer as it was written.
var ErrDamaged = errors.New("synced data is damaged")

// ErrUnreadable means that the disk has answered a read with an error, as for a bad sector, or that the file has become short.
// That may pass, so it never makes a record count as torn.
var ErrUnreadable = errors.New("the disk cannot read it")

func readAt(r io.ReaderAt, p []byte, offset int64) error {
	_, err := r.ReadAt(p, offset)
	if err == nil || errors.Is(err, fs.ErrClosed) || errors.Is(err, syscall.ENOMEM) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of p.
func Checksum(p []byte) uint32 { return crc32.Checksum(p, castagnoli) }

// A Record is one entry of a log.
type Record struct {
	Head      []byte // the receiver may keep it
	Body, End int64  // the offsets of the body, and of the next record

	bodyChecksum uint32
}

// Has reports whether that is the record's body.
func (r Record) Has(body []byte) bool { return Checksum(body) == r.bodyChecksum }

func encodePreamble(watermark int64) []byte {
	b := append(make([]byte, 0, Start), magic...)
	b = binary.LittleEndian.AppendUint32(b, version)
	b = binary.LittleEndian.AppendUint64(b, uint64(watermark))
	return binary.LittleEndian.AppendUint32(b, Checksum(b))
}

// readPreamble returns the watermark of a file of the given size.
func readPreamble(r io.ReaderAt, size int64) (int64, error) {
	if size < Start {
		return 0, fmt.Errorf("%w: the file has only %d bytes", ErrDamaged, size)
	}
	b := make([]byte, Start)
	if err := readAt(r, b, 0); err != nil {
		return 0, err
	}
	if string(b[:4]) != magic || binary.LittleEndian.Uint32(b[16:]) != Checksum(b[:16]) {
		return 0, fmt.Errorf("%w: bad preamble", ErrDamaged)
	}
	if v := binary.LittleEndian.Uint32(b[4:]); v != version {
		return 0, fmt.Errorf("the log has format version %d, and this program reads only %d", v, version)
	}
	watermark := binary.LittleEndian.Uint64(b[8:])
	if watermark < Start || watermark > uint64(size) {
		return 0, fmt.Errorf("%w: %d bytes were synced, and the file has %d", ErrDamaged, watermark, size)
	}
	return int64(watermark), nil
}

// appendRecord encodes a record, whose body is the given parts joined, at the end of b.
func appendRecord(b, head []byte, body ...[]byte) ([]byte, error) {
	length := 0
	for _, part := range body {
		length += len(part)
	}
	if len(head)+length > MaxSize {
		return b, fmt.Errorf("a record of %d bytes is over the limit of %d", len(head)+length, MaxSize)
	}
	start := len(b)
	b = slices.Grow(b, Overhead+len(head)+length)[:start+Overhead]
	b = append(b, head...)
	for _, part := range body {
		b = append(b, part...)
	}
	r, bodyAt := b[start:], Overhead+len(head)
	binary.LittleEndian.PutUint32(r[4:], uint32(len(head)))
	binary.LittleEndian.PutUint32(r[8:], uint32(length))
	binary.LittleEndian.PutUint32(r[12:], Checksum(r[bodyAt:]))
	binary.LittleEndian.PutUint32(r, Checksum(r[4:bodyAt]))
	return b, nil
}

// firstRead is how much readRecord asks for at first, so that a short head costs one call.
const firstRead = 128

// readRecord reads the record at offset, but not its body. Unless there is a
// sound one that ends by limit, the error is ErrDamaged.
func readRecord(r io.ReaderAt, offset, limit int64) (Record, error) {
	if limit-offset < Overhead {
		return Record{}, badRecord(offset)
	}
	b := make([]byte, min(firstRead, limit-offset))
	if err := readAt(r, b, offset); err != nil {
		return Record{}, err
	}
	head, body := int64(binary.LittleEndian.Uint32(b[4:])), int64(binary.LittleEndian.Uint32(b[8:]))
	if head+body > min(MaxSize, limit-offset-Overhead) {
		return Record{}, badRecord(offset)
	}
	bodyAt := Overhead + head
	if have := int64(len(b)); have < bodyAt {
		b = append(b, make([]byte, bodyAt-have)...)
		if err := readAt(r, b[have:], offset+have); err != nil {
			return Record{}, err
		}
	}
	if binary.LittleEndian.Uint32(b) != Checksum(b[4:bodyAt]) {
		return Record{}, badRecord(offset)
	}
	return Record{
		Head:         b[Overhead:bodyAt],
		Body:         offset + bodyAt,
		End:          offset + bodyAt + body,
		bodyChecksum: binary.LittleEndian.Uint32(b[12:]),
	}, nil
}

func badRecord(offset int64) error {
	return fmt.Errorf("%w: bad record at offset %d", ErrDamaged, offset)
}
