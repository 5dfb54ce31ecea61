package replica

import (
	"encoding/binary"
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	countSize = 4
	labelSize = 38
)

var errCargo = errors.New("the blocks do not fill the message")

// Cargo implements wire.Carrier, so that the loop never copies a write. Integers are little-endian.
//
//	cargo | count | label | label | ... | data | data | ... |
//	          4
//
//	label | page number | data length | SHA-256 of the page |
//	             4             2                32
func (a Append) Cargo() [][]byte {
	labels := binary.LittleEndian.AppendUint32(make([]byte, 0, countSize+len(a.Blocks)*labelSize), uint32(len(a.Blocks)))
	parts := make([][]byte, 1, 1+len(a.Blocks))
	for _, b := range a.Blocks {
		labels = binary.LittleEndian.AppendUint32(labels, uint32(b.Number))
		labels = binary.LittleEndian.AppendUint16(labels, uint16(len(b.Data)))
		if labels = append(labels, b.Hash[:]...); len(b.Data) > 0 {
			parts = append(parts, b.Data)
		}
	}
	parts[0] = labels
	return parts
}

// Load undoes Cargo. The blocks' data stays in cargo.
func (a *Append) Load(cargo []byte) error {
	if len(cargo) < countSize {
		return errCargo
	}
	count, cargo := int(binary.LittleEndian.Uint32(cargo)), cargo[countSize:]
	if count > len(cargo)/labelSize {
		return errCargo
	}
	a.Blocks = make([]store.Block, count)
	data := cargo[count*labelSize:]
	for i := range a.Blocks {
		label := cargo[i*labelSize:]
		length := int(binary.LittleEndian.Uint16(label[4:]))
		if length > len(data) {
			return errCargo
		}
		a.Blocks[i] = store.Block{Number: page.Number(binary.LittleEndian.Uint32(label)), Hash: page.Hash(label[6:labelSize]), Data: data[:length:length]}
		data = data[length:]
	}
	if len(data) > 0 {
		return errCargo
	}
	return nil
}
