package trace

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Writer adds steps to a new trace.
type Writer struct {
	file   *os.File
	out    io.Writer
	flush  func() error // empties out
	finish func() error // completes it
	pages  int
	last   time.Duration
	record []byte
}

// Create starts a trace in dir, an existing folder that holds none, with the memory as it is now.
func Create(dir string, memory []byte, compress bool) (*Writer, error) {
	if len(memory) == 0 || len(memory)%page.Size != 0 {
		return nil, fmt.Errorf("%d bytes is not the size of a memory", len(memory))
	}
	if err := writeSparse(filepath.Join(dir, memoryFile), memory); err != nil {
		return nil, err
	}
	return createSteps(filepath.Join(dir, stepsFile), len(memory)/page.Size, compress)
}

// CreateDisk starts the steps of a disk of so many blocks, in a trace's folder.
func CreateDisk(dir string, blocks int, compress bool) (*Writer, error) {
	return createSteps(filepath.Join(dir, diskFile), blocks, compress)
}

// CreateUseMap starts the steps of the use map of a memory of so many pages, in a trace's folder.
func CreateUseMap(dir string, pages int, compress bool) (*Writer, error) {
	return createSteps(filepath.Join(dir, useFile), UseMapPages(pages), compress)
}

func createSteps(path string, pages int, compress bool) (*Writer, error) {
	if compress {
		path += packedSuffix
	}
	file, err := createNew(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, pages: pages}
	if !compress {
		buffer := bufio.NewWriterSize(file, bufferSize)
		w.out, w.flush, w.finish = buffer, buffer.Flush, buffer.Flush
		return w, nil
	}
	encoder, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	w.out, w.flush, w.finish = encoder, encoder.Flush, encoder.Close
	return w, nil
}

// Write appends a step, which must be no earlier than the one before.
func (w *Writer) Write(s Step) error {
	if err := s.check(w.last, w.pages); err != nil {
		return err
	}
	w.last = s.At
	w.record = binary.LittleEndian.AppendUint32(w.record[:0], uint32(s.At.Milliseconds()))
	w.record = binary.LittleEndian.AppendUint32(w.record, uint32(s.Page))
	w.record = append(w.record, s.Content...)
	_, err := w.out.Write(w.record)
	return err
}

// Flush lets a reader have the steps so far. With zstd, it then meets an error until the Writer is closed.
func (w *Writer) Flush() error { return w.flush() }

// Close completes the trace.
func (w *Writer) Close() error { return errors.Join(w.finish(), w.file.Close()) }

func writeSparse(path string, memory []byte) error {
	file, err := createNew(path)
	if err != nil {
		return err
	}
	err = file.Truncate(int64(len(memory)))
	for offset := 0; offset < len(memory) && err == nil; offset += page.Size {
		if content := memory[offset : offset+page.Size]; !page.IsZero(content) {
			_, err = file.WriteAt(content, int64(offset))
		}
	}
	return errors.Join(err, file.Close())
}

func createNew(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}
