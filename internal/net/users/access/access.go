// Package access is the protocol between a client and a gateway, over UDP.
//
// A client that knows a gateway's public key makes a Channel with it by a Noise NK handshake, and then shows
// its token. The channel is bound to the address that completed the handshake, and only that address is ever
// sent more than it has sent. A gateway that forgets a channel, or a client that moves, simply makes another.
//
// Each datagram starts with a byte of version and a byte of Kind.
package access

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/flynn/noise"

	"github.com/driftdesk/driftdesk/internal/base/replay"
)

const (
	version = 1

	// MaxDatagram is what an MTU of 1400 leaves after IPv6 and UDP.
	MaxDatagram = 1352

	headSize   = 2
	idSize     = 8
	sealedHead = headSize + idSize + 8
	tagSize    = 16
	shakeSize  = headSize + 32 + idSize + tagSize
)

// A Kind is a kind of datagram. Those that a gateway answers without a channel get no longer an answer, of a kind that nobody answers.
type Kind uint8

// The kinds, with what follows each.
const (
	Probe    Kind = iota + 1 // an ID that the client draws
	Echo                     // the same ID
	Hello                    // the client's half of the handshake, padded to the length of the gateway's
	Welcome                  // the gateway's half, which gives the channel's ID
	Sealed                   // channel:8  counter:8  a Message, encrypted
	Stranger                 // the ID of a channel that the gateway does not have at this address; anyone could forge it
)

// An ID names a probe or a channel.
type ID uint64

var errForeign = errors.New("the datagram is forged, damaged or repeated")

// Note returns a Probe, an Echo or a Stranger.
func Note(k Kind, id ID) []byte { return appendHead(nil, k, id) }

func appendHead(p []byte, k Kind, id ID) []byte {
	return binary.BigEndian.AppendUint64(append(p, version, byte(k)), uint64(id))
}

// Peek returns a datagram's kind, and its ID if that kind has one. The kind is zero for what is no datagram.
func Peek(p []byte) (Kind, ID) {
	if len(p) < headSize+idSize || len(p) > MaxDatagram || p[0] != version {
		return 0, 0
	}
	switch k := Kind(p[1]); {
	case (k == Hello || k == Welcome) && len(p) == shakeSize:
		return k, 0
	case k == Probe || k == Echo || k == Stranger || k == Sealed && len(p) > sealedHead+tagSize:
		return k, ID(binary.BigEndian.Uint64(p[headSize:]))
	}
	return 0, 0
}

func handshake(c noise.Config) (*noise.HandshakeState, error) {
	c.CipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256)
	c.Pattern, c.Prologue = noise.HandshakeNK, append([]byte("driftdesk gateway "), version)
	return noise.NewHandshakeState(c)
}

// A Greeting is a handshake that a client has begun.
type Greeting struct {
	Hello []byte // may be sent any number of times
	state *noise.HandshakeState
}

// Greet begins a handshake with the gateway that has this public key.
func Greet(key []byte) (*Greeting, error) {
	state, err := handshake(noise.Config{Initiator: true, PeerStatic: key})
	if err != nil {
		return nil, err
	}
	hello, _, _, err := state.WriteMessage([]byte{version, byte(Hello)}, make([]byte, idSize))
	return &Greeting{hello, state}, err
}

// Finish returns the channel that a Welcome grants.
func (g *Greeting) Finish(welcome []byte) (*Channel, error) {
	id, out, in, err := g.state.ReadMessage(nil, welcome[headSize:])
	if err != nil {
		return nil, err
	}
	return &Channel{ID: ID(binary.BigEndian.Uint64(id)), out: out.Cipher(), in: in.Cipher()}, nil
}

// Answer returns a gateway's end of a new channel, and the Welcome for a Hello. Each channel has keys of its
// own, so a Hello that is replayed makes one that nobody can use.
func Answer(secret, public []byte, id ID, hello []byte) (channel *Channel, welcome []byte, err error) {
	state, err := handshake(noise.Config{StaticKeypair: noise.DHKey{Private: secret, Public: public}})
	if err != nil {
		return nil, nil, err
	}
	if _, _, _, err := state.ReadMessage(nil, hello[headSize:]); err != nil {
		return nil, nil, err
	}
	welcome, in, out, err := state.WriteMessage([]byte{version, byte(Welcome)}, binary.BigEndian.AppendUint64(nil, uint64(id)))
	if err != nil {
		return nil, nil, err
	}
	return &Channel{ID: id, out: out.Cipher(), in: in.Cipher()}, welcome, nil
}

// A Channel is one end's keys. Seal is safe for concurrent use, and Open is for one goroutine at a time.
type Channel struct {
	ID      ID
	out, in noise.Cipher
	sealed  atomic.Uint64
	opened  replay.Window
}

// Seal returns a datagram that holds m.
func (c *Channel) Seal(m Message) []byte {
	counter := c.sealed.Add(1)
	p := make([]byte, 0, sealedHead+m.size()+tagSize)
	p = m.append(binary.BigEndian.AppendUint64(appendHead(p, Sealed, c.ID), counter))
	return c.out.Encrypt(p[:sealedHead], counter, p[:sealedHead], p[sealedHead:])
}

// Open returns the message in a Sealed datagram, unless it has done so before. It decrypts in place.
func (c *Channel) Open(p []byte) (Message, error) {
	counter := binary.BigEndian.Uint64(p[headSize+idSize:])
	body, err := c.in.Decrypt(p[sealedHead:sealedHead], counter, p[:sealedHead], p[sealedHead:])
	if err != nil || !c.opened.Admit(counter) {
		return Message{}, errForeign
	}
	return decodeMessage(body)
}
