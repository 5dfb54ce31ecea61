package source

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"github.com/lima-vm/go-qcow2reader/image/qcow2"
	"github.com/lima-vm/go-qcow2reader/log"

	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// The limits are QEMU's own.
const (
	minClusterBits = 9
	maxClusterBits = 21
	maxL1Entries   = 4 << 20
	maxSnapshots   = 1 << 16
)

// offsetMask takes the place in the file from an L1 entry, or from the L2 entry of a plain cluster.
const offsetMask = 0x00fffffffffffe00

// The flags of an L2 entry.
const compressedFlag, zerosFlag = 1 << 62, 1

var (
	errTruncated = errors.New("the qcow2 image is truncated")
	errMisplaced = errors.New("the qcow2 image is damaged: a table points into the middle of a cluster")
)

func init() {
	qcow2.SetDecompressor(qcow2.CompressionTypeZlib, func(r io.Reader) (io.ReadCloser, error) { return filler{flate.NewReader(r)}, nil })
	qcow2.SetDecompressor(qcow2.CompressionTypeZstd, func(r io.Reader) (io.ReadCloser, error) {
		d, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(8<<20))
		if err != nil {
			return nil, err
		}
		return filler{d.IOReadCloser()}, nil
	})
	log.SetWarnFunc(nil) // it would print about parts of the file that hold none of the disk
}

// A filler fills the buffer or fails. The library reads a compressed cluster with one Read,
// and takes an io.EOF that comes with the cluster's last bytes for damage.
type filler struct{ io.ReadCloser }

func (f filler) Read(p []byte) (int, error) { return io.ReadFull(f.ReadCloser, p) }

type qcow2Disk struct {
	*qcow2.Qcow2
	l1 []uint64
}

func (s *Source) openQcow2(file *io.SectionReader) error {
	var header struct {
		qcow2.HeaderFieldsV2
		qcow2.HeaderFieldsV3 // meaningless in version 2
	}
	if err := readAt(file, 0, &header); err != nil {
		return err
	}
	if header.Version < 3 {
		header.HeaderFieldsV3 = qcow2.HeaderFieldsV3{}
	}
	if header.BackingFileOffset != 0 && s.above == nil {
		return errBacked
	}
	if err := checkHeader(&header.HeaderFieldsV2, header.IncompatibleFeatures); err != nil {
		return err
	}
	tables, own, err := checkTables(file, &header.HeaderFieldsV2)
	if err != nil {
		return err
	}
	image, err := qcow2.Open(unbacked{file}, nil)
	if err != nil {
		return err
	}
	if n := header.NbSnapshots; n > 0 {
		s.changes = append(s.changes, fmt.Sprintf("only the disk's current state is imported, and not its %s", english.Plural(int(n), "snapshot", "")))
	}
	top := qcow2Disk{image, tables}
	s.disk, s.label = top, labelOf(image)
	if err := image.Readable(); err != nil || header.BackingFileOffset == 0 {
		return err
	}
	if err := s.openBacking(file, &header.HeaderFieldsV2); err != nil {
		return err
	}
	s.disk = &backedDisk{qcow2Disk: top, own: own, backing: s.backing.disk}
	return nil
}

// checkHeader runs before the library sees the file, because that allocates whatever the header asks for.
func checkHeader(h *qcow2.HeaderFieldsV2, features qcow2.IncompatibleFeatures) error {
	switch {
	case h.Version != 2 && h.Version != 3:
		return fmt.Errorf("qcow version %d cannot be read: convert the image with qemu-img convert", h.Version)
	case h.CryptMethod != qcow2.CryptMethodNone:
		return errors.New("the qcow2 image uses encryption: decrypt it with qemu-img convert")
	case features&(1<<qcow2.IncompatibleFeaturesExternalDataFileBit) != 0:
		return errors.New("the qcow2 image has an external data file: join the two with qemu-img convert")
	case features&(1<<qcow2.IncompatibleFeaturesCorruptBit) != 0:
		return errors.New("the qcow2 image is marked corrupt: mend it with qemu-img check -r all")
	case features&(1<<qcow2.IncompatibleFeaturesExtendedL2EntriesBit) != 0:
		return errors.New("the qcow2 image has extended L2 entries: rewrite it with qemu-img convert")
	case h.ClusterBits < minClusterBits || h.ClusterBits > maxClusterBits || h.L1Size > maxL1Entries || h.NbSnapshots > maxSnapshots:
		return errors.New("the qcow2 header is damaged")
	}
	if err := layer.CheckSize(int64(h.Size)); err != nil {
		return err
	}
	if h.Size > uint64(h.L1Size)<<(2*h.ClusterBits-3) {
		return errors.New("the qcow2 header is damaged: its tables do not cover the disk")
	}
	return nil
}

// checkTables finds truncation without reading any data: every cluster must lie within the file.
// It returns the L1 table, and where the file hides its backing file, if it has one.
func checkTables(file *io.SectionReader, h *qcow2.HeaderFieldsV2) (_ []uint64, own []span, _ error) {
	if h.NbSnapshots > 0 && h.SnapshotsOffset >= uint64(file.Size()) {
		return nil, nil, fmt.Errorf("%w: its snapshots lie past the end of the file", errTruncated)
	}
	within := uint64(1)<<h.ClusterBits - 1
	if h.L1TableOffset&within != 0 {
		return nil, nil, errMisplaced
	}
	l1, l2 := make([]uint64, h.L1Size), make([]uint64, 1<<h.ClusterBits/8)
	if err := readAt(file, h.L1TableOffset, l1); err != nil {
		return nil, nil, err
	}
	for i, table := range l1 {
		if table&offsetMask == 0 {
			continue
		}
		if table&offsetMask&within != 0 {
			return nil, nil, errMisplaced
		}
		if err := readAt(file, table&offsetMask, l2); err != nil {
			return nil, nil, err
		}
		for j, entry := range l2 {
			switch start := uint64(i*len(l2)+j) << h.ClusterBits; {
			case start >= h.Size:
			case entry&compressedFlag == 0 && entry&offsetMask&within != 0:
				return nil, nil, errMisplaced
			case clusterEnd(entry, h.ClusterBits, h.Size-start) > uint64(file.Size()):
				return nil, nil, fmt.Errorf("%w: the data for offset %d lies past the end of the file", errTruncated, start)
			case h.BackingFileOffset != 0 && entry&(compressedFlag|zerosFlag|offsetMask) != 0:
				if len(own) == 0 || own[len(own)-1].end != int64(start) {
					own = append(own, span{start: int64(start)})
				}
				own[len(own)-1].end = int64(min(start+within+1, h.Size))
			}
		}
	}
	return l1, own, nil
}

// clusterEnd returns how long the file must at least be for an L2 entry, of which at most limit bytes are used.
func clusterEnd(entry uint64, clusterBits uint32, limit uint64) uint64 {
	switch {
	case entry&compressedFlag != 0:
		// The length is in sectors, and the file may end within the last.
		offsetBits := 70 - clusterBits
		offset, more := entry&(1<<offsetBits-1), entry&(compressedFlag-1)>>offsetBits
		return (offset/sectorSize+more)*sectorSize + 1
	case entry&zerosFlag != 0 || entry&offsetMask == 0:
		return 0
	}
	return entry&offsetMask + min(1<<clusterBits, limit)
}

func readAt(file *io.SectionReader, offset uint64, v any) error {
	size := int64(binary.Size(v))
	if size > file.Size() || offset > uint64(file.Size()-size) {
		return fmt.Errorf("%w: its header or a table lies past the end of the file", errTruncated)
	}
	return binary.Read(io.NewSectionReader(file, int64(offset), size), binary.BigEndian, v)
}

func (d qcow2Disk) nextData(offset int64) (start, end int64, err error) {
	// The library measures extents wrongly unless they start on a cluster.
	for start = offset >> d.ClusterBits << d.ClusterBits; start < d.Size(); start = end {
		// It also visits every cluster, so the span of an L2 table that does not exist is skipped here.
		tableBits := 2*d.ClusterBits - 3
		if end = min((start>>tableBits+1)<<tableBits, d.Size()); d.l1[start>>tableBits]&offsetMask == 0 {
			continue
		}
		extent, err := d.Extent(start, end-start)
		if err != nil {
			return 0, 0, err
		}
		if end = start + extent.Length; !extent.Zero {
			return max(start, offset), end, nil
		}
	}
	return d.Size(), d.Size(), nil
}
