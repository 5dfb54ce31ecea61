package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/idle"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

const (
	maxFrame     = MaxPages * page.Size
	maxFrames    = 64       // in a stream
	smallFrame   = 32 << 10 // not worth waking an encoder with large tables
	maxWindow    = 8 << 20
	dictionaryID = 1
)

// A frame is a part of a stream that is compressed by itself.
type frame struct {
	stream      int
	raw, packed []byte
	room        []byte // borrowed by pack
}

var (
	encoders [len(levels)][2]idle.Pool[zstd.Encoder] // without and with a dictionary, which doubles the tables
	decoders idle.Pool[zstd.Decoder]
)

func appendStreams(dst []byte, streams [][]byte, dictionary []byte, level Level) []byte {
	var frames []frame
	counts := make([]int, len(streams))
	for s, stream := range streams {
		for raw := range slices.Chunk(stream, levels[level].frame) {
			frames = append(frames, frame{stream: s, raw: raw})
			counts[s]++
		}
	}
	level.each(len(frames), func(i int) {
		switch f := &frames[i]; {
		case f.stream >= streamCount:
			f.mix()
		case f.stream == wholes:
			f.pack(level, dictionary)
		case level == Quick:
			f.packed = f.raw
		case len(f.raw) < smallFrame:
			f.pack(Urgent, nil)
		case f.stream == noises || isNoise(f.raw):
			f.pack(Fast, nil)
		default:
			f.pack(level, nil)
		}
	})
	for _, count := range counts {
		dst = binary.AppendUvarint(dst, uint64(count))
		for _, f := range frames[:count] {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(f.raw))), uint64(len(f.packed)))
			dst = append(dst, f.packed...)
			giveBack(f.room)
		}
		frames = frames[count:]
	}
	return dst
}

// pack sets packed, to raw itself if zstd cannot shorten it.
func (f *frame) pack(level Level, dictionary []byte) {
	pool, prime := &encoders[level][0], zstd.WithEncoderDictDelete()
	if len(dictionary) > 0 {
		pool, prime = &encoders[level][1], zstd.WithEncoderDictRaw(dictionaryID, dictionary)
	}
	e := pool.Get()
	if e == nil {
		var err error
		e, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(levels[level].effort), zstd.WithWindowSize(min(levels[level].frame, maxWindow)),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
		cannotFail(err)
	}
	f.room = borrow(len(f.raw))
	out := bytes.NewBuffer(f.room[:0])
	cannotFail(e.ResetWithOptions(out, prime))
	_, err := e.Write(f.raw)
	cannotFail(err)
	cannotFail(e.Close())
	pool.Put(e)
	if f.packed = out.Bytes(); len(f.packed) >= len(f.raw) {
		f.packed = f.raw
	}
}

// cannotFail is for zstd's errors that only a wrong option or a failing writer can cause.
func cannotFail(err error) {
	if err != nil {
		panic(err)
	}
}

// readStream reads the frames of stream s, which may come to limit bytes, and returns the borrowed room that they unpack into.
func readStream(r *reader, s, limit int) (room []byte, frames []frame) {
	lengths, total := make([]int, r.number(maxFrames)), 0
	for i := range lengths {
		lengths[i] = r.number(limit - total)
		total += lengths[i]
		frames = append(frames, frame{stream: s, packed: r.take(r.number(lengths[i]))})
	}
	room = borrow(total)
	for i, rest := 0, room; i < len(frames); i++ {
		frames[i].raw, rest = rest[:lengths[i]:lengths[i]], rest[lengths[i]:]
	}
	return room, frames
}

// unpackAll fills the raw of each frame.
func unpackAll(frames []frame, dictionary []byte) error {
	size := 1
	if len(frames) > 0 && frames[0].stream >= streamCount { // nobody waits for these, and each takes large tables
		size = len(frames)
	}
	return parallel.Chunks(len(frames), size, func(from, to int) error {
		for _, f := range frames[from:to] {
			if err := f.unpack(dictionary); err != nil {
				return fmt.Errorf("%w: stream %d: %w", ErrMalformed, f.stream, err)
			}
		}
		return nil
	})
}

func (f frame) unpack(dictionary []byte) error {
	if len(f.packed) == len(f.raw) {
		copy(f.raw, f.packed)
		return nil
	}
	if f.stream >= streamCount {
		return f.unmix()
	}
	d := decoders.Get()
	if d == nil {
		var err error
		d, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(maxWindow))
		cannotFail(err)
	}
	defer decoders.Put(d)
	cannotFail(d.ResetWithOptions(nil, zstd.WithDecoderDictRaw(dictionaryID, dictionary)))
	out, err := d.DecodeAll(f.packed, f.raw[:0])
	if err != nil {
		return err
	}
	if len(out) != len(f.raw) {
		return fmt.Errorf("a frame of %d bytes unpacks to %d", len(f.raw), len(out))
	}
	if &out[0] != &f.raw[0] { // zstd may outgrow a buffer that fits exactly
		copy(f.raw, out)
	}
	return nil
}
