package wire

import (
	"encoding/binary"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Hashes is encoded as any other list of hashes is, without a step of reflection for each byte. A tree of 2 GiB has half a million.
type Hashes []page.Hash

// From RFC 8949: the heads of an array with its length in four bytes, and of a string of a hash's length.
const (
	longArray = 0x9a
	hashHead  = "\x58\x20"

	arrayHeadSize, hashSize = 5, len(hashHead) + len(page.Hash{})
)

// MarshalCBOR implements cbor.Marshaler.
func (h Hashes) MarshalCBOR() ([]byte, error) {
	data := binary.BigEndian.AppendUint32(append(make([]byte, 0, arrayHeadSize+len(h)*hashSize), longArray), uint32(len(h)))
	for i := range h {
		data = append(append(data, hashHead...), h[i][:]...)
	}
	return data, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (h *Hashes) UnmarshalCBOR(data []byte) error {
	if len(data) >= arrayHeadSize && data[0] == longArray {
		rest := data[arrayHeadSize:]
		for *h = make(Hashes, 0, len(rest)/hashSize); len(rest) >= hashSize && string(rest[:len(hashHead)]) == hashHead; rest = rest[hashSize:] {
			*h = append(*h, page.Hash(rest[len(hashHead):]))
		}
		if len(rest) == 0 {
			return nil
		}
	}
	*h = nil
	return Decode(data, (*[]page.Hash)(h))
}
