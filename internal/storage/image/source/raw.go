package source

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A rawDisk is a file read as it is.
type rawDisk struct {
	*io.SectionReader
	file   *os.File
	device bool // a block device, which cannot tell where its holes are
}

// checkRaw refuses a file that shows itself not to be a whole raw disk, and notes a doubt about one that may not be.
func (s *Source) checkRaw(head []byte) error {
	size := s.disk.Size()
	tail := make([]byte, min(size, sectorSize))
	if _, err := s.disk.ReadAt(tail, size-int64(len(tail))); err != nil {
		return err
	}
	if err := identify(s.file.Name(), head, tail, size); err != nil {
		return err
	}
	if want := declaredSize(head); want > size {
		return fmt.Errorf("the image is truncated: its partition table or file system describes %d bytes, and it has %d", want, size)
	}
	s.doubt, s.ragged = suspect(head, tail, size), size%sectorSize != 0 && declaredSize(head) == 0
	return nil
}

// Ragged reports whether a file that does not declare its size ends inside a sector, as no whole disk does.
func (s *Source) Ragged() bool { return s.ragged }

func (d *rawDisk) nextData(offset int64) (start, end int64, err error) {
	if d.device {
		return offset, d.Size(), nil
	}
	start, err = d.file.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		// There is no more data, or no more file. Reading the last byte tells which.
		return d.Size() - 1, d.Size(), nil
	}
	if err != nil {
		return 0, 0, err
	}
	end, err = d.file.Seek(start, unix.SEEK_HOLE)
	return start, min(end, d.Size()), err
}
