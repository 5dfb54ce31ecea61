package store

import (
	"encoding/binary"
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	countSize = 4
	labelSize = 38
)

// ErrCargo is the error of Unload.
var ErrCargo = errors.New("the blocks do not fill the message")

// Cargo returns blocks as the parts of a message, without copying their data. Integers are little-endian.
//
//	cargo | count | label | label | ... | data | data | ... |
//	          4
//
//	label | page number | data length | SHA-256 of the page |
//	             4             2                32
func Cargo(blocks []Block) [][]byte {
	labels := binary.LittleEndian.AppendUint32(make([]byte, 0, countSize+len(blocks)*labelSize), uint32(len(blocks)))
	parts := make([][]byte, 1, 1+len(blocks))
	for _, b := range blocks {
		labels = binary.LittleEndian.AppendUint32(labels, uint32(b.Number))
		labels = binary.LittleEndian.AppendUint16(labels, uint16(len(b.Data)))
		if labels = append(labels, b.Hash[:]...); len(b.Data) > 0 {
			parts = append(parts, b.Data)
		}
	}
	parts[0] = labels
	return parts
}

// Unload undoes Cargo. The blocks' data stays in cargo.
func Unload(cargo []byte) ([]Block, error) {
	if len(cargo) < countSize {
		return nil, ErrCargo
	}
	count, cargo := int(binary.LittleEndian.Uint32(cargo)), cargo[countSize:]
	if count > len(cargo)/labelSize {
		return nil, ErrCargo
	}
	blocks := make([]Block, count)
	data := cargo[count*labelSize:]
	for i := range blocks {
		label := cargo[i*labelSize:]
		length := int(binary.LittleEndian.Uint16(label[4:]))
		if length > len(data) {
			return nil, ErrCargo
		}
		blocks[i] = Block{Number: page.Number(binary.LittleEndian.Uint32(label)), Hash: page.Hash(label[6:labelSize]), Data: data[:length:length]}
		data = data[length:]
	}
	if len(data) > 0 {
		return nil, ErrCargo
	}
	return blocks, nil
}
