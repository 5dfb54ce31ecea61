package wan

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/klauspost/reedsolomon"
)

const (
	// maxShard leaves room in maxPacket for two headers and a tag, as a relayed shard needs.
	maxShard   = 1280
	maxRelayed = 2*packetOverhead + tagSize + layoutSize + maxShard

	// A group has at most 256 shards, so that the code stays in GF(2^8). The library's
	// code for more shards first spends 170 ms and 74 MB on tables.
	maxGroupData   = 64
	maxGroupParity = 256 - maxGroupData

	layoutSize = 6
)

// A layout says how a message is cut into shards of one size. Shard i is row i/groups of
// group i%groups, and any data rows of a group rebuild it. So the message goes out first and
// in order, and a run of lost packets is shared evenly among the groups. A shard's body is:
//
//	size:4  data:1  parity:1  shard
type layout struct {
	size      int // of the message
	groups    int
	data      int // rows in each group
	parity    int // rows in each group
	shardSize int
}

// newLayout returns the layout of a message with no parity.
func newLayout(size int) layout {
	shards := ceilDiv(max(size, 1), maxShard)
	groups := ceilDiv(shards, maxGroupData)
	return layout{size: size, groups: groups}.withData(ceilDiv(shards, groups))
}

// withData cuts each group into at least so many rows.
func (l layout) withData(rows int) layout {
	l.data = max(l.data, rows)
	l.shardSize = ceilDiv(max(l.size, 1), l.dataShards())
	return l
}

// withParity adds parity for a few percent of scattered loss, and for a run of lost shards on top.
// The constant part protects small messages, whose losses do not average out.
func (l layout) withParity(run int) layout {
	l.parity = min(3+ceilDiv(l.data, 16)+ceilDiv(run, l.groups), maxGroupParity)
	return l
}

func (l layout) dataShards() int { return l.groups * l.data }
func (l layout) shards() int     { return l.groups * (l.data + l.parity) }

func (l layout) encode() []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, layoutSize), uint32(l.size)), byte(l.data), byte(l.parity))
}

// parseShard splits the body of shard number index.
func parseShard(body []byte, index uint32) (layout, []byte, error) {
	if len(body) < layoutSize {
		return layout{}, nil, errors.New("the shard is too short")
	}
	size, shard := binary.BigEndian.Uint32(body), body[layoutSize:]
	if size > MaxPayload {
		return layout{}, nil, fmt.Errorf("the shard is of a message of %d bytes, over the limit of %d", size, MaxPayload)
	}
	l := newLayout(int(size)).withData(int(body[4]))
	l.parity = int(body[5])
	if l.data > maxGroupData || l.parity > maxGroupParity || index >= uint32(l.shards()) || len(shard) != l.shardSize {
		return layout{}, nil, errors.New("the shard does not fit its message")
	}
	return l, shard, nil
}

// dataShard returns shard i of the message, padded with zeros where the message ends.
func (l layout) dataShard(message []byte, i int) []byte {
	rest := message[min(i*l.shardSize, len(message)):]
	if len(rest) >= l.shardSize {
		return rest[:l.shardSize]
	}
	padded := make([]byte, l.shardSize)
	copy(padded, rest)
	return padded
}

// parityShards returns the shards that follow the message's data shards.
func (l layout) parityShards(message []byte) ([][]byte, error) {
	if l.parity == 0 {
		return nil, nil
	}
	code, err := l.code()
	if err != nil {
		return nil, err
	}
	parity := reedsolomon.AllocAligned(l.groups*l.parity, l.shardSize)
	rows := make([][]byte, l.data+l.parity)
	for group := range l.groups {
		for row := range l.data {
			rows[row] = l.dataShard(message, row*l.groups+group)
		}
		for row := range l.parity {
			rows[l.data+row] = parity[row*l.groups+group]
		}
		if err := code.Encode(rows); err != nil {
			return nil, err
		}
	}
	return parity, nil
}

// code is cheap enough to call for each message, because a Cauchy matrix takes no inversion to build.
func (l layout) code() (reedsolomon.Encoder, error) {
	return reedsolomon.New(l.data, l.parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }
