package e2e

import (
	"bytes"
	"errors"
	"io"
	"net"

	"golang.org/x/sync/errgroup"
)

// echoed sends p and checks that exactly that comes back.
func echoed(conn net.Conn, p []byte) error {
	var writer errgroup.Group
	writer.Go(func() error {
		_, err := conn.Write(p)
		return err
	})
	back := make([]byte, len(p))
	_, err := io.ReadFull(conn, back)
	if err = errors.Join(err, writer.Wait()); err == nil && !bytes.Equal(p, back) {
		return errors.New("the echo differs from what was sent")
	}
	return err
}
