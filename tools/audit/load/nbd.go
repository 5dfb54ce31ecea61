package load

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

const (
	nbdOptionMagic  = 0x49484156454f5054
	nbdRequestMagic = 0x25609513
	nbdReplyMagic   = 0x67446698

	nbdFixedNoZeroes = 3 // the client's flags
	nbdExportName    = 1 // an option

	nbdRead, nbdWrite, nbdWriteZeroes = 0, 1, 6
)

// An nbdClient is safe for concurrent use. It shares no code with the server, and never repeats a request.
type nbdClient struct {
	conn    net.Conn
	broken  chan struct{} // closed once err is set
	err     error
	sending sync.Mutex
	cookie  uint64   // guarded by sending
	calls   sync.Map // from cookie to *nbdCall
}

type nbdCall struct {
	into []byte // nil unless it is a read
	done chan error
}

func dialNBD(socket string) (*nbdClient, error) {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return nil, err
	}
	var greetingAndExport [18 + 10]byte
	defer time.AfterFunc(rig.Patience, func() { conn.Close() }).Stop()
	if err = binary.Write(conn, binary.BigEndian, struct {
		Flags          uint32
		Magic          uint64
		Option, Length uint32
	}{nbdFixedNoZeroes, nbdOptionMagic, nbdExportName, 0}); err == nil {
		_, err = io.ReadFull(conn, greetingAndExport[:])
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	c := &nbdClient{conn: conn, broken: make(chan struct{})}
	go func() {
		defer close(c.broken)
		for c.err == nil {
			c.err = c.receive()
		}
	}()
	return c, nil
}

func (c *nbdClient) close() {
	c.conn.Close()
	<-c.broken
}

// do makes a request about as many bytes as p has, which a read fills. One that is not answered in time ends the connection.
func (c *nbdClient) do(kind uint16, offset int, p []byte) error {
	defer time.AfterFunc(rig.Patience, func() { c.conn.Close() }).Stop()
	call := &nbdCall{done: make(chan error, 1)}
	if kind == nbdRead {
		call.into = p
	}
	c.sending.Lock()
	c.cookie++
	c.calls.Store(c.cookie, call)
	err := binary.Write(c.conn, binary.BigEndian, struct {
		Magic          uint32
		Flags, Kind    uint16
		Cookie, Offset uint64
		Length         uint32
	}{nbdRequestMagic, 0, kind, c.cookie, uint64(offset), uint32(len(p))})
	if err == nil && kind == nbdWrite {
		_, err = c.conn.Write(p)
	}
	c.sending.Unlock()
	if err != nil {
		return err
	}
	select {
	case err := <-call.done:
		return err
	case <-c.broken:
		return c.err
	}
}

func (c *nbdClient) receive() error {
	var reply struct {
		Magic, Errno uint32
		Cookie       uint64
	}
	if err := binary.Read(c.conn, binary.BigEndian, &reply); err != nil {
		return err
	}
	waiting, known := c.calls.LoadAndDelete(reply.Cookie)
	if reply.Magic != nbdReplyMagic || !known {
		return fmt.Errorf("%w: %+v", errBadReply, reply)
	}
	call := waiting.(*nbdCall)
	if reply.Errno != 0 {
		call.done <- syscall.Errno(reply.Errno)
		return nil
	}
	_, err := io.ReadFull(c.conn, call.into)
	call.done <- err
	return err
}
