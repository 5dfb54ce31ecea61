// Package qmp is a client of QEMU's machine protocol.
package qmp

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"
)

// Args are the arguments of a command.
type Args map[string]any

// An Event is something that QEMU reports unasked.
type Event struct {
	Name string
	At   time.Time // by QEMU's clock
	Data json.RawMessage
}

// A Client reads only inside its methods, which are for one goroutine at a time. Closing the connection ends any of them.
type Client struct {
	conn    io.Writer
	replies *json.Decoder
	last    map[string]Event
}

// Open begins a session on a connection to a monitor.
func Open(conn io.ReadWriter) (*Client, error) {
	c := &Client{conn: conn, replies: json.NewDecoder(conn), last: map[string]Event{}}
	return c, c.Execute("qmp_capabilities", nil, nil)
}

// Execute carries out a command, and decodes what it returns into result unless that is nil.
func (c *Client) Execute(command string, args Args, result any) error {
	return c.execute(c.conn, command, args, result)
}

// Give passes QEMU a copy of a file, which later commands know by the name. The connection must be a unix socket.
func (c *Client) Give(name string, file *os.File) error {
	conn, ok := c.conn.(*net.UnixConn)
	if !ok {
		return errors.New("the monitor's connection cannot carry a file")
	}
	return c.execute(carrier{conn, file}, "getfd", Args{"fdname": name}, nil)
}

// A carrier sends its file along with what is written to it.
type carrier struct {
	conn *net.UnixConn
	file *os.File
}

func (c carrier) Write(p []byte) (int, error) {
	n, _, err := c.conn.WriteMsgUnix(p, syscall.UnixRights(int(c.file.Fd())), nil)
	return n, err
}

func (c *Client) execute(w io.Writer, command string, args Args, result any) error {
	err := json.NewEncoder(w).Encode(struct {
		Execute   string `json:"execute"`
		Arguments Args   `json:"arguments,omitempty"`
	}{command, args})
	var m message
	for err == nil && m.Return == nil {
		m, err = c.read()
	}
	if err == nil && result != nil {
		err = json.Unmarshal(m.Return, result)
	}
	if err != nil {
		return fmt.Errorf("QMP %s: %w", command, err)
	}
	return nil
}

// Last returns the latest event of that name to have been read, or the zero Event.
func (c *Client) Last(name string) Event { return c.last[name] }

// Await returns once the latest event of that name is one that is wanted, which it may be already.
func (c *Client) Await(name string, wanted func(Event) bool) error {
	for {
		if e, ok := c.last[name]; ok && wanted(e) {
			return nil
		}
		if _, err := c.read(); err != nil {
			return fmt.Errorf("wait for QMP's %s: %w", name, err)
		}
	}
}

// A message is the greeting, an answer or an event.
type message struct {
	Return    json.RawMessage
	Error     *struct{ Desc string }
	Event     string
	Data      json.RawMessage
	Timestamp struct{ Seconds, Microseconds int64 }
}

func (c *Client) read() (m message, err error) {
	switch err = c.replies.Decode(&m); {
	case err != nil:
	case m.Error != nil:
		err = fmt.Errorf("refused: %s", m.Error.Desc)
	case m.Event != "":
		c.last[m.Event] = Event{m.Event, time.Unix(m.Timestamp.Seconds, m.Timestamp.Microseconds*1000), m.Data}
	}
	return m, err
}
