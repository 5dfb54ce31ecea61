// Package firmware keeps what a UEFI machine must not forget: its variables and its TPM's state.
//
// Both lie in an area at the end of the desktop's disk, which the guest does not see. So whatever holds for the disk holds for them:
// they are replicated, checksummed, moved, snapshotted and erased with it, and a stale owner cannot change them.
//
// The area is two slots, which are written in turn, so a write that is cut short leaves the state before it. Numbers are big-endian.
//
//	slot    = magic:16  serial:8  length:4  sum:4  zstd(content):length
//	content = owner:16  size:4  variables:size  TPM's state
//
// The sum is the CRC-32 of the serial, the length and what follows the sum.
package firmware

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

const (
	// AreaBytes is how much of the disk the area takes.
	AreaBytes = 2 * slotBytes

	slotBytes   = 1 << 20
	magic       = "driftdesk uefi 1"
	headerBytes = len(magic) + 16
)

// ErrDamaged means that an area has been written, and that neither slot is whole.
var ErrDamaged = errors.New("the firmware's variables and the TPM's state are damaged")

var (
	packer, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*slotBytes))
)

// An Owner tells one desktop from another.
type Owner [16]byte

// A state is what a slot holds. The serial is zero if none has been written.
type state struct {
	serial         uint64
	owner          Owner // of the TPM
	variables, tpm []byte
}

func sumOf(header, packed []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(header[len(magic):headerBytes-4]), crc32.IEEETable, packed)
}

func (s state) write(ctx context.Context, disk nbd.Device, area int64) error {
	packed := packer.EncodeAll(slices.Concat(s.owner[:], binary.BigEndian.AppendUint32(nil, uint32(len(s.variables))), s.variables, s.tpm), nil)
	if headerBytes+len(packed) > slotBytes {
		return fmt.Errorf("the firmware's variables and the TPM's state take %d bytes, which is too many", len(packed))
	}
	slot := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(magic), s.serial), uint32(len(packed)))
	slot = append(binary.BigEndian.AppendUint32(slot, sumOf(slot, packed)), packed...)
	return disk.WriteAt(ctx, slot, area+int64(s.serial%2)*slotBytes)
}

// read returns the later of an area's states. Only the very first write can leave none that is whole.
func read(ctx context.Context, disk Reader, area int64) (state, error) {
	even, evenErr := readSlot(ctx, disk, area)
	odd, oddErr := readSlot(ctx, disk, area+slotBytes)
	for _, err := range []error{evenErr, oddErr} {
		if err != nil && !errors.Is(err, ErrDamaged) {
			return state{}, err
		}
	}
	if even.serial%2 == 1 || odd.serial != 0 && odd.serial%2 == 0 { // the slot is of an area that overlaps this place
		return state{}, nil
	} else if odd.serial > even.serial {
		return odd, nil
	}
	return even, evenErr
}

func readSlot(ctx context.Context, disk Reader, at int64) (state, error) {
	header := make([]byte, headerBytes)
	if err := disk.ReadAt(ctx, header, at); err != nil || !bytes.HasPrefix(header, []byte(magic)) {
		return state{}, err
	}
	numbers := header[len(magic):]
	packed := make([]byte, min(int64(binary.BigEndian.Uint32(numbers[8:])), int64(slotBytes-headerBytes)))
	if len(packed) == 0 {
		return state{}, ErrDamaged
	}
	if err := disk.ReadAt(ctx, packed, at+int64(headerBytes)); err != nil {
		return state{}, err
	}
	if sumOf(header, packed) != binary.BigEndian.Uint32(numbers[12:]) {
		return state{}, ErrDamaged
	}
	content, err := unpacker.DecodeAll(packed, nil)
	if err != nil || len(content) < len(Owner{})+4 {
		return state{}, ErrDamaged
	}
	owner, content := Owner(content), content[len(Owner{}):]
	if int64(binary.BigEndian.Uint32(content)) > int64(len(content)-4) {
		return state{}, ErrDamaged
	}
	end := 4 + binary.BigEndian.Uint32(content)
	return state{binary.BigEndian.Uint64(numbers), owner, content[4:end], content[end:]}, nil
}

// load returns the state at the disk's end. If the disk has grown, it first brings that there from where the disk ended before.
// Until the second write to the new place, the guest has not run, so a load that was cut short still clears the old one.
func load(ctx context.Context, disk nbd.Device, past Past, template []byte) (state, error) {
	area := disk.Size() - AreaBytes
	s, err := read(ctx, disk, area)
	if err != nil || s.serial > 1 {
		return s, err
	}
	former, ends, err := past.search(ctx, disk)
	if err != nil && (s.serial == 0 || !errors.Is(err, ErrDamaged)) { // as one is that has been copied, and cleared in part
		return s, err
	}
	if s.serial == 0 {
		if s = former; s.serial == 0 {
			s.variables = template
		}
		s.serial = 1
		if err := s.write(ctx, disk, area); err != nil {
			return s, err
		}
	}
	for _, end := range ends {
		if err := cmp.Or(clearSlot(ctx, disk, end-AreaBytes), clearSlot(ctx, disk, end-slotBytes)); err != nil {
			return s, err
		}
	}
	s.serial++
	return s, s.write(ctx, disk, area)
}

// clearSlot leaves alone a place that has become the guest's. The magic goes last, so that a repeat finishes the work.
func clearSlot(ctx context.Context, disk nbd.Device, at int64) error {
	found := make([]byte, len(magic))
	if err := disk.ReadAt(ctx, found, at); err != nil || string(found) != magic {
		return err
	}
	if err := disk.Zero(ctx, at+int64(len(magic)), int64(slotBytes-len(magic))); err != nil {
		return err
	}
	return disk.Zero(ctx, at, slotBytes)
}
