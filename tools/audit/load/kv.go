package load

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

const valueSize = 1500 // more than a packet holds

// count keeps the store busy.
func count(ctx context.Context, c *conversation) {
	for alive := true; alive && rig.Rest(ctx, 20*time.Millisecond); {
		alive = c.exchange(func(e *history.Exchange) error { return increment(c, c.replies, e) })
	}
}

// increment sends three commands at once, and fills in what they answer.
func increment(conn io.Writer, replies *bufio.Reader, e *history.Exchange) error {
	slot := e.Number % history.Ring
	key, value := fmt.Sprintf("key%04d", slot), stamp(e.Desktop, slot, e.Number, valueSize)
	_, err := fmt.Fprintf(conn, "INCR count\r\nGET %s\r\n*3\r\n$3\r\nSET\r\n$%d\r\n%s\r\n$%d\r\n%s\r\n", key, len(key), key, len(value), value)
	if err != nil {
		return err
	}
	var size int
	if err := expect(replies, ":%d\r\n", &e.Count); err != nil {
		return err
	}
	if err := expect(replies, "$%d\r\n", &size); err != nil {
		return err
	}
	if size != -1 { // the key exists
		if size != valueSize {
			return fmt.Errorf("%w: a value of %d bytes", errBadReply, size)
		}
		old := make([]byte, size)
		if _, err := io.ReadFull(replies, old); err != nil {
			return err
		}
		if err := expect(replies, "\r\n"); err != nil {
			return err
		}
		e.Replaced = versionOf(e.Desktop, slot, old)
	}
	return expect(replies, "+OK\r\n")
}

// expect reads a line that is exactly of the format, with or without a number.
func expect(replies *bufio.Reader, format string, number ...*int) error {
	line, err := replies.ReadString('\n')
	if err != nil {
		return err
	}
	want := format
	for _, n := range number {
		_, _ = fmt.Sscanf(line[1:], "%d", n) // a failure shows below
		want = fmt.Sprintf(format, *n)
	}
	if line != want {
		return fmt.Errorf("%w: %.40q", errBadReply, line)
	}
	return nil
}

// echo sends bytes that never repeat, many packets at a time.
func echo(ctx context.Context, c *conversation, draw *rand.Rand) {
	for alive := true; alive && rig.Rest(ctx, rig.UpTo(draw, 400*time.Millisecond)); {
		chunk := noise(1+draw.IntN(16<<10), draw.Uint64())
		alive = c.exchange(func(*history.Exchange) error { return c.echo(chunk) })
	}
}

func (c *conversation) echo(chunk []byte) error {
	if _, err := c.Write(chunk); err != nil {
		return err
	}
	got := make([]byte, len(chunk))
	if _, err := io.ReadFull(c.replies, got); err != nil {
		return err
	}
	if !bytes.Equal(got, chunk) {
		return fmt.Errorf("%w: %.40q came back as %.40q", errBadReply, chunk, got)
	}
	return nil
}
