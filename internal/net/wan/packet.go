package wan

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A packet is a header in the clear and a body sealed with XChaCha20-Poly1305. Numbers are big-endian.
//
//	version:1  kind:1  sender:8  run:12  message:8  shard:4  body  authenticator:16
//	                             `-------- nonce -------´
//
// The version is the sender's, and no version may change this layout. The header is the associated data.
// Each direction between two nodes has its own
// key, which outlives restarts. So that nonces do not repeat, the sender draws run
// at random each time it starts, and counts its messages within the run.
const (
	nonceOffset    = 2 + tagSize
	headerSize     = nonceOffset + chacha20poly1305.NonceSizeX
	packetOverhead = headerSize + chacha20poly1305.Overhead

	maxPacket = 1500 - 40 - 8 // what an MTU of 1500 leaves after IPv6 and UDP
)

type kind uint8

const (
	kindShard kind = iota + 1 // the body is one shard of a message: see layout
	kindRelay                 // the body is a recipient's tag, and a packet to pass on to it
	kindKnock                 // see Knock
	kindAnswer
	kindPiece // the body is part of a packet: see pieceCount
)

const tagSize = len(cluster.Tag{})

type runID [12]byte

// A messageID is never used for two messages from one node to another.
type messageID struct {
	run    runID
	number uint64
}

type header struct {
	version int
	kind    kind
	sender  cluster.Tag
	message messageID
	shard   uint32
}

func parseHeader(packet []byte) (header, error) {
	if len(packet) < packetOverhead || len(packet) > maxPacket {
		return header{}, errors.New("the packet is too short or too long")
	}
	nonce := packet[nonceOffset:headerSize]
	return header{
		version: int(packet[0]),
		kind:    kind(packet[1]),
		sender:  cluster.Tag(packet[2:]),
		message: messageID{runID(nonce), binary.BigEndian.Uint64(nonce[12:])},
		shard:   binary.BigEndian.Uint32(nonce[20:]),
	}, nil
}

// A sealer seals the packets for one peer and opens those from it. It is safe for concurrent use.
type sealer struct {
	version  byte
	self     cluster.Tag
	out, in  cipher.AEAD
	run      runID
	messages atomic.Uint64
}

func newSealer(identity *pki.Identity, peer cluster.Contact, version int) (*sealer, error) {
	secret, err := identity.SharedSecret(peer.DatagramKey)
	if err != nil {
		return nil, err
	}
	s := &sealer{version: byte(version), self: cluster.Contact{DatagramKey: identity.DatagramKey()}.Tag()}
	rand.Read(s.run[:])
	if s.out, err = deriveCipher(secret, identity.Node(), peer.Node); err != nil {
		return nil, err
	}
	if s.in, err = deriveCipher(secret, peer.Node, identity.Node()); err != nil {
		return nil, err
	}
	return s, nil
}

func deriveCipher(secret []byte, from, to cluster.Node) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, nil, fmt.Sprintf("driftdesk datagram %s %s", from, to), chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.NewX(key)
}

// nextMessage returns a number that this sealer has not used.
func (s *sealer) nextMessage() uint64 { return s.messages.Add(1) }

// seal returns a packet whose body is prefix and then content.
// It must not be given the same message and shard twice.
func (s *sealer) seal(k kind, message uint64, shard int, prefix, content []byte) []byte {
	p := make([]byte, 0, packetOverhead+len(prefix)+len(content))
	p = append(p, s.version, byte(k))
	p = append(p, s.self[:]...)
	p = append(p, s.run[:]...)
	p = binary.BigEndian.AppendUint64(p, message)
	p = binary.BigEndian.AppendUint32(p, uint32(shard))
	p = append(append(p, prefix...), content...)
	body := s.out.Seal(p[headerSize:headerSize], p[nonceOffset:headerSize], p[headerSize:], p[:headerSize])
	return p[:headerSize+len(body)]
}

// open returns the body of a packet that has passed parseHeader. It decrypts in place.
func (s *sealer) open(p []byte) ([]byte, error) {
	return s.in.Open(p[headerSize:headerSize], p[nonceOffset:headerSize], p[headerSize:], p[:headerSize])
}
