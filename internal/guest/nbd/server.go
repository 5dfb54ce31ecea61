package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// What one connection may have in progress. Beyond either limit, its requests wait unread.
const (
	maxRequests = 256
	maxBytes    = 2 * maxPayload
)

// Serve answers one connection, and closes it. It may call open several times before the
// client settles on an export, and shows the client the text of open's errors.
//
// Requests run concurrently, and Serve returns after they all have. If ctx ends or the
// connection breaks, their context is cancelled and no more are answered. A client may by
// then be repeating them on a new connection: so that an old write cannot land on a newer
// one, end an export's old Serve and wait for it before serving the export again.
//
// The error is nil if the client hung up between requests.
func Serve(ctx context.Context, conn net.Conn, open func(export string) (Device, error)) error {
	defer conn.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	in := bufio.NewReaderSize(conn, bufferSize)
	n := negotiation{r: in, w: conn, open: open}
	device, err := n.run()
	if err != nil {
		fail(err)
	} else {
		s := &session{
			ctx: ctx, fail: fail, in: in, out: newSender(conn), structured: n.structured,
			device: device, size: device.Size(), room: semaphore.NewWeighted(maxBytes),
		}
		s.next()
		s.running.Wait()
	}
	if err := context.Cause(ctx); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, errAborted) {
		return fmt.Errorf("serve NBD: %w", err)
	}
	return nil
}

// A session is the server's side of a connection once negotiation is over.
type session struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	in      *bufio.Reader // belongs to the newest call of next
	out     *sender
	device  Device
	size    int64
	room    *semaphore.Weighted // of maxBytes
	running sync.WaitGroup

	structured bool // reads are answered in chunks
}

// next reads one request, leaves the connection to a new goroutine, and answers the request
// itself. Handing over the request instead would put a wake-up on every request's path.
func (s *session) next() {
	q, err := readRequest(s.in)
	if err != nil {
		s.fail(err)
		return
	}
	if q.command == cmdDisconnect {
		return
	}
	refusal := s.check(q)
	var length int
	if refusal == 0 && (q.command == cmdRead || q.command == cmdWrite) {
		length = int(q.length)
	}
	weight := int64(max(length, maxBytes/maxRequests))
	if s.room.Acquire(s.ctx, weight) != nil {
		return
	}
	defer s.room.Release(weight)
	buffer := getBuffer(length)
	defer putBuffer(buffer)
	data := (*buffer)[:length]

	if q.command == cmdWrite {
		if err := s.readPayload(data, q.length); err != nil {
			s.fail(err)
			return
		}
	}
	s.running.Go(s.next)
	if refusal != 0 {
		s.answer(q, nil, refusal)
	} else {
		s.answer(q, data, s.execute(q, data))
	}
}

// check returns the error that the protocol gives to a bad request, or zero.
func (s *session) check(q request) syscall.Errno {
	flags, longest, outside := uint16(cmdFlagFUA), uint32(1<<32-1), syscall.EINVAL
	switch q.command {
	case cmdRead:
		longest = maxPayload
	case cmdWrite:
		longest, outside = maxPayload, syscall.ENOSPC
	case cmdZeroes:
		// NO_HOLE reserves nothing, since a Device never writes in place. Clients set it by default, so it cannot be refused.
		flags, outside = cmdFlagFUA|cmdFlagNoHole, syscall.ENOSPC
	case cmdTrim, cmdFlush:
	default:
		return syscall.EINVAL
	}
	switch {
	case q.flags&^flags != 0 || q.length > longest:
		return syscall.EINVAL
	case !within(s.size, q.offset, int64(q.length)):
		return outside
	}
	return 0
}

// readPayload fills data, and skips what is left of a payload that was refused.
func (s *session) readPayload(data []byte, length uint32) error {
	if _, err := io.ReadFull(s.in, data); err != nil {
		return err
	}
	_, err := s.in.Discard(int(length) - len(data))
	return err
}

func (s *session) execute(q request, data []byte) error {
	switch {
	case q.command == cmdFlush || q.length == 0:
		return nil
	case q.command == cmdRead:
		return s.device.ReadAt(s.ctx, data, q.offset)
	case q.command == cmdWrite:
		return s.device.WriteAt(s.ctx, data, q.offset)
	default:
		return s.device.Zero(s.ctx, q.offset, int64(q.length))
	}
}

func (s *session) answer(q request, data []byte, err error) {
	if errors.Is(err, ErrDisconnect) {
		s.fail(err)
	}
	if s.ctx.Err() != nil {
		return // err may be only the cancellation, which must not reach the client as EIO
	}
	if err != nil || q.command != cmdRead {
		data = nil
	}
	if s.structured && q.command == cmdRead {
		err = s.out.compose(func(w *bufio.Writer) { writeChunks(w, q, data, errno(err)) })
	} else {
		var header [replySize]byte
		err = s.out.send(reply{errno(err), q.cookie}.appendTo(header[:0]), data)
	}
	if err != nil {
		s.fail(err)
	}
}

// buffers[i] holds slices of 1<<i bytes.
var buffers [32]sync.Pool

func sizeClass(length int) int { return bits.Len(uint(max(length, 1) - 1)) }

// getBuffer returns at least length bytes, of any content.
func getBuffer(length int) *[]byte {
	class := sizeClass(length)
	if b, ok := buffers[class].Get().(*[]byte); ok {
		return b
	}
	return new(make([]byte, 1<<class))
}

func putBuffer(b *[]byte) { buffers[sizeClass(len(*b))].Put(b) }
