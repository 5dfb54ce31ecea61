package probe

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/nonblock"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// The environment variables that a stand-in inherits from its daemon.
const (
	SocketVariable = "DRIFTDESK_PROBE" // the observer's socket: an absolute path, or HOST:PORT on another machine
	NodeVariable   = "DRIFTDESK_NODE"  // the node's name
)

// A frame is a byte of version, a big-endian uint32 length, and that much CBOR. The stand-in
// sends its Process and then Events. The observer sends Orders, or one null for a stranger.
const (
	version     = 1
	frameHeader = 5
	maxFrame    = 64 << 10
)

// A Setup is what a desktop boots with, in place of its Args.
type Setup struct {
	Profile workload.Profile
	Key     workload.Key // the one that its base image was made with
	Seed    uint64       // decides its content and timing; give each desktop its own
	Tape    string       // the path of the tape that fills its memory, if one does

	// Hush is added to the second between two Beats, where there are more desktops than the observer could hear.
	Hush time.Duration `cbor:",omitempty"`
}

// Orders are all that the observer now wants of a desktop. Each of the desktop's processes gets
// them whole at every change and follows them while it runs, so no move or reboot loses a command.
type Orders struct {
	Setup
	Fine    bool
	Job     workload.Job      // zero for none
	Spreads []workload.Spread `cbor:",omitempty"`
}

// ErrStranger is Dial's error for a desktop that the observer does not expect.
var ErrStranger = errors.New("the observer does not know this desktop")

// A Conn is a stand-in's end of its connection to the observer.
type Conn struct {
	conn net.Conn
	in   *bufio.Reader
}

// Dial connects to the observer, and returns its first orders.
func Dial(ctx context.Context, address string, self Process) (*Conn, Orders, error) {
	boot, err := clock.Boot()
	if err != nil {
		return nil, Orders{}, err
	}
	var conn net.Conn
	if !filepath.IsAbs(address) {
		conn, err = dialStream(ctx, address, boot)
	} else if conn, err = socket.Dial(ctx, address); err == nil {
		conn = nonblock.Wrap(conn.(nonblock.Socket))
	}
	if err != nil {
		return nil, Orders{}, fmt.Errorf("reach the observer: %w", err)
	}
	self.Boot = boot
	return greet(ctx, conn, self)
}

// greet takes the connection over.
func greet(ctx context.Context, conn net.Conn, self Process) (_ *Conn, orders Orders, err error) {
	spare := context.AfterFunc(ctx, func() { conn.Close() })
	c := &Conn{conn: conn, in: bufio.NewReaderSize(conn, 1024)}
	if err = writeFrame(conn, self); err == nil {
		orders, err = c.Next()
	}
	if !spare() {
		err = context.Cause(ctx)
	}
	if err != nil {
		conn.Close()
		return nil, Orders{}, fmt.Errorf("greet the observer: %w", err)
	}
	return c, orders, nil
}

// Next waits for the orders to change.
func (c *Conn) Next() (Orders, error) {
	var orders *Orders
	if err := readFrame(c.in, &orders); err != nil {
		return Orders{}, err
	}
	if orders == nil {
		return Orders{}, ErrStranger
	}
	return *orders, orders.Profile.Check()
}

// Report returns once the kernel has the event. It is safe for concurrent use.
func (c *Conn) Report(e Event) error { return writeFrame(c.conn, e) }

// Close ends the connection, and a Next that is waiting.
func (c *Conn) Close() error { return c.conn.Close() }

func writeFrame(w io.Writer, message any) error {
	body, err := cbor.Marshal(message)
	if err != nil {
		return err
	}
	_, err = w.Write(slices.Concat(binary.BigEndian.AppendUint32([]byte{version}, uint32(len(body))), body))
	return err
}

func readFrame(r io.Reader, message any) error {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if header[0] != version || size > maxFrame {
		return fmt.Errorf("probe frame of version %d and %d bytes: want version %d and at most %d", header[0], size, version, maxFrame)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return err
	}
	return cbor.Unmarshal(body, message)
}
