// Package tape is the form in which a stand-in replays a trace. Unlike a trace, a tape can be
// entered at any record, and keeps of each page only the words that changed.
//
// A tape is one file, little-endian:
//
//	frames   each a zstd frame of 1 to frameRecords records
//	index    an entry for each frame
//	trailer
//
// A record is a page number u32, a bit for each 8-byte word of the page, and the words whose
// bits are set. Memory starts as zeros, and the records that are due at time 0 fill it.
package tape

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"os"
	"sort"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	// frameRecords bounds what is unpacked at once, and so how long a pause can wait for that.
	frameRecords = 128

	wordSize     = 8
	numberSize   = 4
	recordHeader = numberSize + page.Size/wordSize/8
	maxFrame     = frameRecords * (recordHeader + page.Size)
	maxPacked    = 2 * maxFrame
	maxAge       = math.MaxUint32 * time.Millisecond
)

// magic ends with the version.
var magic = [8]byte([]byte("DDTAPE\x00\x01"))

// An entry describes a frame, which starts where the one before ends.
type entry struct {
	End      int64         // an offset in the file
	Records  int64         // in this frame and those before
	From, To time.Duration // its records fall due evenly after From, and the last at To
}

type trailer struct {
	Pages, Frames uint32
	Magic         [8]byte
}

// A Tape is for one goroutine at a time.
type Tape struct {
	file    *os.File
	pages   int
	index   []entry // with a zero entry first
	decoder *zstd.Decoder

	// The frame that was unpacked last.
	first            int
	records          [][]byte
	packed, unpacked []byte
}

// Open reads a tape's index. After that, no call reads more than one frame.
func Open(path string) (*Tape, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	t := &Tape{file: file}
	if err = t.readIndex(); err == nil {
		t.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPacked))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the tape %s: %w", path, err), file.Close())
	}
	return t, nil
}

func (t *Tape) readIndex() error {
	end, err := t.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	readBefore := func(data any) error {
		size := int64(binary.Size(data))
		end -= size
		return binary.Read(io.NewSectionReader(t.file, end, size), binary.LittleEndian, data)
	}
	var last trailer
	if err := readBefore(&last); err != nil {
		return err
	}
	if last.Magic != magic || int64(last.Frames)*int64(binary.Size(entry{})) > end {
		return errors.New("it is not a whole tape of this version")
	}
	t.pages, t.index = int(last.Pages), make([]entry, 1+int(last.Frames))
	if err := readBefore(t.index[1:]); err != nil {
		return err
	}
	for i, e := range t.index[1:] {
		was := t.index[i]
		if e.End <= was.End || e.End > was.End+maxPacked || e.Records <= was.Records || e.Records > was.Records+frameRecords ||
			e.From < was.To || e.To < e.From || e.To > maxAge {
			return fmt.Errorf("the index is damaged at frame %d", i)
		}
	}
	return nil
}

// Close closes the file.
func (t *Tape) Close() error {
	t.decoder.Close()
	return t.file.Close()
}

// Pages returns the length of the recorded memory.
func (t *Tape) Pages() int { return t.pages }

// Due returns how many records have fallen due when the desktop has run for this long.
func (t *Tape) Due(age time.Duration) int {
	i := sort.Search(len(t.index)-1, func(i int) bool { return t.index[i+1].To > age })
	due := t.index[i].Records
	if i+1 < len(t.index) && age > t.index[i+1].From {
		e := t.index[i+1]
		due += (e.Records - due) * int64(age-e.From) / int64(e.To-e.From)
	}
	return int(due)
}

// Play writes a record, which must have fallen due, to the page that writable returns.
func (t *Tape) Play(record int, writable func(page.Number) []byte) error {
	if record < t.first || record >= t.first+len(t.records) {
		if err := t.unpack(sort.Search(len(t.index), func(i int) bool { return t.index[i].Records > int64(record) })); err != nil {
			t.records = nil
			return fmt.Errorf("read record %d of %s: %w", record, t.file.Name(), err)
		}
	}
	r := t.records[record-t.first]
	content, words := writable(page.Number(binary.LittleEndian.Uint32(r))), r[recordHeader:]
	for i, mask := range r[numberSize:recordHeader] {
		for ; mask != 0; mask &= mask - 1 {
			*(*[wordSize]byte)(content[(8*i+bits.TrailingZeros8(mask))*wordSize:]) = [wordSize]byte(words)
			words = words[wordSize:]
		}
	}
	return nil
}

func (t *Tape) unpack(frame int) (err error) {
	was, e := t.index[frame-1], t.index[frame]
	t.packed = append(t.packed[:0], make([]byte, e.End-was.End)...)
	if _, err := t.file.ReadAt(t.packed, was.End); err != nil {
		return err
	}
	if t.unpacked, err = t.decoder.DecodeAll(t.packed, t.unpacked[:0]); err != nil {
		return err
	}
	t.first, t.records = int(was.Records), t.records[:0]
	rest := t.unpacked
	for range e.Records - was.Records {
		size := recordHeader
		if len(rest) >= size {
			for _, mask := range rest[numberSize:recordHeader] {
				size += wordSize * bits.OnesCount8(mask)
			}
		}
		if len(rest) < size || int(binary.LittleEndian.Uint32(rest)) >= t.pages {
			return errors.New("its frame is damaged")
		}
		t.records, rest = append(t.records, rest[:size]), rest[size:]
	}
	return nil
}
