package tape

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"os"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

// A converter writes each frame when it is full, and dates a tick's frames once it knows how many records the tick has.
type converter struct {
	out     io.Writer
	encoder *zstd.Encoder
	memory  []*[page.Size]byte // as the records so far leave it; nil for a page that none has named

	index         []entry // with a zero entry first
	dated         int     // the last entry that has its times
	tick          time.Duration
	records       int64
	frame, packed []byte
}

// Convert makes a new tape of a trace. It needs as much memory as the recorded desktop used.
func Convert(ctx context.Context, from *trace.Trace, path string) (err error) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	c := converter{out: file, encoder: encoder, memory: make([]*[page.Size]byte, from.Pages()), index: []entry{{}}}
	for _, steps := range []iter.Seq2[trace.Step, error]{from.Memory(), from.Steps(0)} {
		for step, err := range steps {
			if err == nil {
				err = errors.Join(c.add(step), context.Cause(ctx))
			}
			if err != nil {
				return err
			}
		}
	}
	return errors.Join(
		c.endTick(),
		binary.Write(file, binary.LittleEndian, c.index[1:]),
		binary.Write(file, binary.LittleEndian, trailer{uint32(from.Pages()), uint32(len(c.index) - 1), magic}),
		file.Sync(), // or the kernel would write it out in the middle of a run
	)
}

func (c *converter) add(step trace.Step) error {
	if step.At != c.tick {
		if err := c.endTick(); err != nil {
			return err
		}
		c.tick = step.At
	}
	if c.memory[step.Page] == nil {
		c.memory[step.Page] = new([page.Size]byte)
	}
	old, masks := c.memory[step.Page], len(c.frame)+numberSize
	c.frame = append(binary.LittleEndian.AppendUint32(c.frame, uint32(step.Page)), make([]byte, recordHeader-numberSize)...)
	for i := range page.Size / wordSize {
		if word := binary.LittleEndian.Uint64(step.Content[i*wordSize:]); word != binary.LittleEndian.Uint64(old[i*wordSize:]) {
			c.frame[masks+i/8] |= 1 << (i % 8)
			c.frame = binary.LittleEndian.AppendUint64(c.frame, word)
		}
	}
	copy(old[:], step.Content)
	if c.records++; c.records-c.last().Records == frameRecords {
		return c.endFrame()
	}
	return nil
}

func (c *converter) last() entry { return c.index[len(c.index)-1] }

func (c *converter) endFrame() error {
	if len(c.frame) == 0 {
		return nil
	}
	c.packed, c.frame = c.encoder.EncodeAll(c.frame, c.packed[:0]), c.frame[:0]
	c.index = append(c.index, entry{End: c.last().End + int64(len(c.packed)), Records: c.records})
	_, err := c.out.Write(c.packed)
	return err
}

// endTick spreads the tick's records evenly over the time since the tick before.
func (c *converter) endTick() error {
	err := c.endFrame()
	before := c.index[c.dated]
	for ; c.dated+1 < len(c.index); c.dated++ {
		e := &c.index[c.dated+1]
		share := float64(e.Records-before.Records) / float64(c.records-before.Records)
		e.From, e.To = c.index[c.dated].To, before.To+time.Duration(share*float64(c.tick-before.To))
	}
	return err
}
