package main

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/experiments/internal/cpu"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

// A sketch sizes a format that has no decoder. It counts only pages with content, at zstd's "better",
// and sends each in the form that is smallest when compressed alone.
type sketch struct {
	forms      []form
	batch      int
	mixed      bool // one stream
	dictionary bool // of the whole pages' old versions
}

type streams struct{ shapes, changes, wholes []byte }

// A form adds a page to the streams.
type form func(s *streams, old, now []byte)

func sketches() []option {
	const batch = 1024
	with := func(forms ...form) sketch { return sketch{forms: forms, batch: batch} }
	diff := runs(16, replace)
	return []option{
		{"sketch: whole", with(whole).measure},
		{"sketch: runs", with(diff).measure},
		{"sketch: XOR", with(xor).measure},
		{"sketch: XOR or whole", with(xor, whole).measure},
		{"sketch: runs or whole", with(diff, whole).measure},
		{"sketch: the same, no gaps merged", with(runs(0, replace), whole).measure},
		{"sketch: the same, gaps of 4 merged", with(runs(4, replace), whole).measure},
		{"sketch: the same, gaps of 64 merged", with(runs(64, replace), whole).measure},
		{"sketch: the same, runs subtracted", with(runs(16, func(old, now byte) byte { return now - old }), whole).measure},
		{"sketch: the same, one stream", sketch{forms: []form{diff, whole}, batch: batch, mixed: true}.measure},
		{"sketch: the same, Old as a dictionary", sketch{forms: []form{diff, whole}, batch: batch, dictionary: true}.measure},
		{"sketch: the same, 128 MiB window", sketch{forms: []form{diff, whole}, batch: 1 << 30}.measure},
		{"sketch: the same, pointers as steps", with(diff, pointers).measure},
	}
}

func whole(s *streams, _, now []byte) { s.wholes = append(s.wholes, now...) }

func xor(s *streams, old, now []byte) {
	s.changes = append(s.changes, now...)
	subtle.XORBytes(s.changes[len(s.changes)-page.Size:], old, now)
}

func replace(_, now byte) byte { return now }

// runs is a run-length diff whose runs take in up to gap unchanged bytes.
func runs(gap int, combine func(old, now byte) byte) form {
	return func(s *streams, old, now []byte) {
		for from, done := 0, 0; from < page.Size; from++ {
			if old[from] == now[from] {
				continue
			}
			to := from + 1
			for at := to; at < page.Size && at-to <= gap; at++ {
				if old[at] != now[at] {
					to = at + 1
				}
			}
			s.shapes = binary.AppendUvarint(binary.AppendUvarint(s.shapes, uint64(to-from)), uint64(from-done))
			for ; from < to; from++ {
				s.changes = append(s.changes, combine(old[from], now[from]))
			}
			done = to
		}
		s.shapes = append(s.shapes, 0)
	}
}

// pointers is whole, but a word that looks like an x86-64 address has, for its low 16 bits, the step from the last address nearby.
func pointers(s *streams, _, now []byte) {
	var last [256]uint16
	for b := range slices.Chunk(now, 8) {
		w := binary.LittleEndian.Uint64(b)
		if top := w >> 40; top == 0x7f || top == 0x55 || top == 0x56 || top>>8 == 0xffff && int64(w)>>16 != -1 {
			slot := &last[w>>16*golden>>56]
			w, *slot = w>>16<<16|uint64(uint16(w)-*slot), uint16(w)
		}
		s.wholes = binary.LittleEndian.AppendUint64(s.wholes, w)
	}
}

func newEncoder(level zstd.EncoderLevel, window int, more ...zstd.EOption) (*zstd.Encoder, error) {
	return zstd.NewWriter(nil, append(more, zstd.WithEncoderLevel(level), zstd.WithWindowSize(window),
		zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))...)
}

func (k sketch) measure(s *sample) (size int, _ time.Duration, err error) {
	judge, err := newEncoder(zstd.SpeedFastest, 2*page.Size)
	if err != nil {
		return 0, 0, err
	}
	start := cpu.Time()
	pages := slices.DeleteFunc(slices.Clone(s.pages), func(p codec.Page) bool { return !p.HasContent() })
	for batch := range slices.Chunk(pages, k.batch) {
		var out streams
		var olds []byte
		for _, p := range batch {
			before := len(out.wholes)
			k.smallest(judge, p)(&out, p.Old, p.Content)
			if k.dictionary && len(out.wholes) > before && !page.IsZero(p.Old) {
				olds = append(olds, p.Old...)
			}
			if k.mixed {
				out = streams{out.shapes[:0], out.changes[:0], append(append(out.wholes, out.shapes...), out.changes...)}
			}
		}
		var more []zstd.EOption
		if olds != nil {
			more = append(more, zstd.WithEncoderDictRaw(1, olds))
		}
		window := 8 << 20
		if len(out.wholes) > window {
			window = 128 << 20
		}
		e, err := newEncoder(zstd.SpeedBetterCompression, window, more...)
		if err != nil {
			return 0, 0, err
		}
		size += len(e.EncodeAll(out.shapes, e.EncodeAll(out.changes, e.EncodeAll(out.wholes, nil))))
	}
	return size, cpu.Time() - start, nil
}

func (k sketch) smallest(judge *zstd.Encoder, p codec.Page) form {
	best, least := k.forms[0], 2*page.Size
	if len(k.forms) == 1 {
		return best
	}
	var alone streams
	var packed []byte
	for _, f := range k.forms {
		alone = streams{alone.shapes[:0], alone.changes[:0], alone.wholes[:0]}
		f(&alone, p.Old, p.Content)
		alone.wholes = append(append(alone.wholes, alone.shapes...), alone.changes...)
		if packed = judge.EncodeAll(alone.wholes, packed[:0]); len(packed) < least {
			best, least = f, len(packed)
		}
	}
	return best
}
