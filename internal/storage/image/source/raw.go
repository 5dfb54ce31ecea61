package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lima-vm/go-qcow2reader"
	"github.com/lima-vm/go-qcow2reader/image/qcow2"
	"github.com/lima-vm/go-qcow2reader/image/raw"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// compressors has the first bytes of the files in which disks are often published.
var compressors = map[string]string{"gunzip": "\x1f\x8b\x08", "unxz": "\xfd7zXZ\x00", "unzstd": "\x28\xb5\x2f\xfd", "bunzip2": "BZh91AY&SY", "unzip": "PK\x03\x04"}

// A rawDisk is a file read as it is.
type rawDisk struct {
	*io.SectionReader
	file   *os.File
	device bool // a block device, which cannot tell where its holes are
}

func openDisk(file *os.File) (disk, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	device := info.Mode().Type() == os.ModeDevice
	if !info.Mode().IsRegular() && !device {
		return nil, errors.New("an image must be a regular file or a block device")
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	if err := layer.CheckSize(size); err != nil {
		return nil, err
	}
	d := &rawDisk{io.NewSectionReader(file, 0, size), file, device}
	head := make([]byte, min(size, headSize))
	if _, err := d.ReadAt(head, 0); err != nil {
		return nil, err
	}
	if string(head[:min(len(head), len(qcow2.Magic))]) == qcow2.Magic {
		return openQcow2(d.SectionReader)
	}
	for program, magic := range compressors {
		if bytes.HasPrefix(head, []byte(magic)) {
			return nil, fmt.Errorf("it is compressed: unpack it with %s first", program)
		}
	}
	other, err := qcow2reader.Open(d.SectionReader)
	if err != nil {
		return nil, err
	}
	if other.Type() != raw.Type {
		return nil, fmt.Errorf("it is a %s image: convert it to raw or qcow2 with qemu-img convert", other.Type())
	}
	if want := max(partitionedSize(head), ext4Size(head)); want > size {
		return nil, fmt.Errorf("the image is truncated: its partition table or file system describes %d bytes, and it has %d", want, size)
	}
	return d, nil
}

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
