package trace

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	bufferSize = 1 << 20
	maxWindow  = 128 << 20 // what the zstd command accepts by default
)

// A Trace is a recording on disk. It holds no file open between iterations, and is safe for concurrent use.
type Trace struct {
	memory, steps string // paths
	pages         int
}

// Open finds the memory and the steps in dir. It prefers steps.bin to steps.bin.zst.
func Open(dir string) (*Trace, error) {
	t := &Trace{memory: filepath.Join(dir, memoryFile), steps: filepath.Join(dir, stepsFile)}
	info, err := os.Stat(t.memory)
	if err != nil {
		return nil, fmt.Errorf("open trace: %w", err)
	}
	if size := info.Size(); size == 0 || size%page.Size != 0 || size/page.Size > math.MaxUint32 {
		return nil, fmt.Errorf("%s has %d bytes, which is not the size of a memory", t.memory, size)
	}
	t.pages = page.Count(info.Size())
	if t.steps, err = findSteps(t.steps); err != nil {
		return nil, fmt.Errorf("open trace: %w", err)
	}
	return t, nil
}

func findSteps(path string) (_ string, err error) {
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		path += packedSuffix
		_, err = os.Stat(path)
	}
	return path, err
}

// DiskSteps is Steps for the blocks of the disk. It yields none for a trace that did not record them.
func (t *Trace) DiskSteps() iter.Seq2[Step, error] { return t.optional(diskFile) }

// UseMapSteps is the same for the use map.
func (t *Trace) UseMapSteps() iter.Seq2[Step, error] { return t.optional(useFile) }

func (t *Trace) optional(name string) iter.Seq2[Step, error] {
	path, err := findSteps(filepath.Join(filepath.Dir(t.memory), name))
	if errors.Is(err, fs.ErrNotExist) {
		return func(func(Step, error) bool) {}
	}
	return (&Trace{steps: path, pages: math.MaxUint32}).Steps(0)
}

// Pages returns the length of the desktop's memory.
func (t *Trace) Pages() int { return t.pages }

// Memory yields the pages that are not zeros at the start, ascending, as steps at time 0.
// Content is valid until the next step. An error ends the sequence.
func (t *Trace) Memory() iter.Seq2[Step, error] {
	return iterate(t.memory, func(file *os.File, yield func(Step) bool) error {
		r, content := bufio.NewReaderSize(file, bufferSize), make([]byte, page.Size)
		for n := range t.pages {
			if _, err := io.ReadFull(r, content); err != nil {
				return fmt.Errorf("page %d: %w", n, err)
			}
			if !page.IsZero(content) && !yield(Step{Page: page.Number(n), Content: content}) {
				break
			}
		}
		return nil
	})
}

// Steps yields the steps in order, leaving out the first skip. That costs nothing in steps.bin,
// but steps.bin.zst is unpacked from its start. Content is valid until the next step.
// An error ends the sequence.
func (t *Trace) Steps(skip int) iter.Seq2[Step, error] {
	return iterate(t.steps, func(file *os.File, yield func(Step) bool) error {
		offset := int64(skip) * recordSize
		if filepath.Ext(t.steps) != packedSuffix {
			if _, err := file.Seek(offset, io.SeekStart); err != nil {
				return err
			}
			return t.decode(bufio.NewReaderSize(file, bufferSize), skip, yield)
		}
		r, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
		if err != nil {
			return err
		}
		defer r.Close()
		if _, err := io.Copy(io.Discard, io.LimitReader(r, offset)); err != nil {
			return err
		}
		return t.decode(r, skip, yield)
	})
}

func (t *Trace) decode(r io.Reader, index int, yield func(Step) bool) error {
	record := make([]byte, recordSize)
	for last := time.Duration(0); ; index++ {
		if _, err := io.ReadFull(r, record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("step %d: %w", index, err)
		}
		step := Step{
			At:      time.Duration(binary.LittleEndian.Uint32(record)) * time.Millisecond,
			Page:    page.Number(binary.LittleEndian.Uint32(record[4:])),
			Content: record[headerSize:],
		}
		if err := step.check(last, t.pages); err != nil {
			return fmt.Errorf("step %d: %w", index, err)
		}
		if !yield(step) {
			return nil
		}
		last = step.At
	}
}

// iterate keeps the file at path open while read runs, and yields read's error last.
func iterate(path string, read func(*os.File, func(Step) bool) error) iter.Seq2[Step, error] {
	return func(yield func(Step, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Step{}, err)
			return
		}
		defer file.Close()
		if err := read(file, func(s Step) bool { return yield(s, nil) }); err != nil {
			yield(Step{}, fmt.Errorf("%s: %w", path, err))
		}
	}
}
