package codec

import (
	"bytes"
	"fmt"
	"io"

	"github.com/flanglet/kanzi-go/v2/bitstream"
	"github.com/flanglet/kanzi-go/v2/entropy"
)

// The streams of modelled pages are packed by context mixing, with kanzi's TPAQ. It takes about a second for
// 1.5 MB at each end, and up to 100 MB of tables meanwhile. Its settings are part of the format.
const (
	mixVersion  = 7 // of kanzi's bit stream
	leastTables = 64 << 10
	mostTables  = 1<<20 - 1
	mixBuffer   = 16 << 10
)

func newPredictor(size int) *entropy.TPAQPredictor {
	tables := uint(min(max(size, leastTables), mostTables))
	p, err := entropy.NewTPAQPredictor(&map[string]any{"bsVersion": uint(mixVersion), "size": tables, "blockSize": 4 * tables})
	cannotFail(err)
	return p
}

type closableBuffer struct{ bytes.Buffer }

func (*closableBuffer) Close() error { return nil }

// mix sets packed, to raw itself if that cannot be shortened.
func (f *frame) mix() {
	out := new(closableBuffer)
	bits, err := bitstream.NewDefaultOutputBitStream(out, mixBuffer)
	cannotFail(err)
	e, err := entropy.NewBinaryEntropyEncoder(bits, newPredictor(len(f.raw)))
	cannotFail(err)
	_, err = e.Write(f.raw)
	cannotFail(err)
	e.Dispose()
	cannotFail(bits.Close())
	if f.packed = out.Bytes(); len(f.packed) >= len(f.raw) {
		f.packed = f.raw
	}
}

func (f frame) unmix() (err error) {
	defer func() {
		if failure := recover(); failure != nil { // as kanzi reports a stream that ends too soon
			err = fmt.Errorf("%v", failure)
		}
	}()
	bits, err := bitstream.NewDefaultInputBitStream(io.NopCloser(bytes.NewReader(f.packed)), mixBuffer)
	cannotFail(err)
	d, err := entropy.NewBinaryEntropyDecoder(bits, newPredictor(len(f.raw)))
	cannotFail(err)
	_, err = d.Read(f.raw)
	return err
}
