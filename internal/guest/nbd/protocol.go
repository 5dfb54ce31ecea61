package nbd

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
)

var be = binary.BigEndian

// Limits on what is read from a peer.
const (
	maxPayload    = 32 << 20 // of one read or write; the size that every peer must accept
	maxString     = 4096     // an export's name, or an error's text
	maxOptionData = 64 << 10
)

const (
	magicGreeting    = 0x4e42444d41474943 // "NBDMAGIC"
	magicOption      = 0x49484156454f5054 // "IHAVEOPT"
	magicOptionReply = 0x3e889045565a9
	magicRequest     = 0x25609513
	magicReply       = 0x67446698
)

// Handshake flags, the same from both ends.
const (
	flagFixedNewstyle = 1 << 0
	flagNoZeroes      = 1 << 1
)

// Transmission flags.
const (
	hasFlags  = 1 << 0
	readOnly  = 1 << 1
	canFlush  = 1 << 2
	canFUA    = 1 << 3
	canTrim   = 1 << 5
	canZeroes = 1 << 6
)

const (
	optExportName = 1 // data: the name. Answered by an export, not by an option reply.
	optAbort      = 2
	optList       = 3
	optInfo       = 6 // data: u32 length, name, u16 count, that many u16 info types
	optGo         = 7 // as optInfo, and then transmission begins
	optStructured = 8 // asks for structured replies
)

const (
	repAck    = 1
	repServer = 2 // data: u32 length, name
	repInfo   = 3 // data: u16 info type, then as that type says

	repErr        = 1 << 31 // data, for all of these: a message
	repErrUnsup   = repErr + 1
	repErrInvalid = repErr + 3
	repErrUnknown = repErr + 6
)

const (
	infoExport    = 0 // an export
	infoBlockSize = 3 // u32 minimum, u32 preferred, u32 greatest payload
)

const (
	cmdRead       = 0
	cmdWrite      = 1 // followed by length bytes
	cmdDisconnect = 2 // never answered
	cmdFlush      = 3
	cmdTrim       = 4
	cmdZeroes     = 6
)

// Command flags.
const (
	cmdFlagFUA    = 1 << 0
	cmdFlagNoHole = 1 << 1 // only with cmdZeroes
)

// The fixed parts of negotiation, each exactly as it lies on the wire, big-endian.
type (
	greeting struct {
		Magic, OptionMagic uint64
		Flags              uint16
	}
	optionHeader struct {
		Magic          uint64
		Option, Length uint32
	}
	optionReplyHeader struct {
		Magic                uint64
		Option, Type, Length uint32
	}
	exportInfo struct {
		Size  uint64
		Flags uint16
	}
)

// encode joins values of fixed size and byte slices into a message of negotiation.
func encode(parts ...any) []byte {
	var b []byte
	for _, part := range parts {
		var err error
		if b, err = binary.Append(b, be, part); err != nil {
			panic(err)
		}
	}
	return b
}

// readOptionData reads what follows the header of an option or of its reply.
func readOptionData(r io.Reader, length uint32) ([]byte, error) {
	if length > maxOptionData {
		return nil, fmt.Errorf("option data of %d bytes is over the limit of %d", length, maxOptionData)
	}
	data := make([]byte, length)
	_, err := io.ReadFull(r, data)
	return data, err
}

// A request is: u32 magic, u16 flags, u16 command, u64 cookie, u64 offset, u32 length.
type request struct {
	flags, command uint16
	cookie         uint64
	offset         int64
	length         uint32
}

const requestSize = 28

func (q request) appendTo(b []byte) []byte {
	b = be.AppendUint32(b, magicRequest)
	b = be.AppendUint16(b, q.flags)
	b = be.AppendUint16(b, q.command)
	b = be.AppendUint64(b, q.cookie)
	b = be.AppendUint64(b, uint64(q.offset))
	return be.AppendUint32(b, q.length)
}

func readRequest(r *bufio.Reader) (request, error) {
	b, err := readHeader(r, requestSize, magicRequest)
	if err != nil {
		return request{}, err
	}
	return request{be.Uint16(b[4:]), be.Uint16(b[6:]), be.Uint64(b[8:]), int64(be.Uint64(b[16:])), be.Uint32(b[24:])}, nil
}

// A reply is: u32 magic, u32 errno, u64 cookie. The data of a read that succeeded follows.
type reply struct {
	errno  syscall.Errno
	cookie uint64
}

const replySize = 16

func (p reply) appendTo(b []byte) []byte {
	b = be.AppendUint32(b, magicReply)
	b = be.AppendUint32(b, uint32(p.errno))
	return be.AppendUint64(b, p.cookie)
}

func readReply(r *bufio.Reader) (reply, error) {
	b, err := readHeader(r, replySize, magicReply)
	if err != nil {
		return reply{}, err
	}
	return reply{syscall.Errno(be.Uint32(b[4:])), be.Uint64(b[8:])}, nil
}

// readHeader returns the next size bytes, which are valid until r is next read.
func readHeader(r *bufio.Reader, size int, magic uint32) ([]byte, error) {
	b, err := r.Peek(size)
	if err != nil {
		return nil, err
	}
	if got := be.Uint32(b); got != magic {
		return nil, fmt.Errorf("message starts with %#x, not %#x", got, magic)
	}
	_, err = r.Discard(size)
	return b, err
}

// bufferSize is that of a connection's buffer in each direction. Larger payloads bypass it.
const bufferSize = 32 << 10

// A sender writes whole messages from many goroutines. Only the last in line flushes, so
// a message is never held back, and messages that are ready together share a system call.
type sender struct {
	waiting atomic.Int32
	mu      sync.Mutex // guards w
	w       *bufio.Writer
}

func newSender(w io.Writer) *sender { return &sender{w: bufio.NewWriterSize(w, bufferSize)} }

// send is done with its arguments when it returns. After one error, every send fails.
func (s *sender) send(header, payload []byte) error {
	return s.compose(func(w *bufio.Writer) {
		_, _ = w.Write(append(w.AvailableBuffer(), header...))
		_, _ = w.Write(payload)
	})
}

// compose sends all that write writes, with nothing in between.
func (s *sender) compose(write func(*bufio.Writer)) error {
	s.waiting.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	write(s.w)
	if s.waiting.Add(-1) > 0 {
		_, err := s.w.Write(nil) // repeats any earlier error
		return err
	}
	return s.w.Flush()
}
