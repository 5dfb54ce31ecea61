package turn

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
)

// SocketVariable names the Unix socket at which a test's process asks for turns.
const SocketVariable = "DRIFTDESK_TEST_TURNS"

// Ask waits for a turn for the named test. The turn lasts until it is closed, or the process ends.
// On the socket the name is one line, and the answer one byte.
func Ask(socket, name string) (io.Closer, error) {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return nil, err
	}
	if _, err = fmt.Fprintln(conn, name); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("wait for a turn: %w", err)
	}
	return conn, nil
}

// Serve answers Ask with turns from take, whose context ends if the asker hangs up.
// It returns once the listener is closed and every asker has hung up.
func Serve(listener net.Listener, take func(ctx context.Context, name string) (end func(), err error)) {
	var askers sync.WaitGroup
	defer askers.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		askers.Go(func() {
			defer conn.Close()
			name, err := bufio.NewReader(conn).ReadString('\n')
			if err != nil {
				return
			}
			ctx, hungUp := context.WithCancel(context.Background())
			askers.Go(func() {
				_, _ = io.Copy(io.Discard, conn)
				hungUp()
			})
			if end, err := take(ctx, strings.TrimSpace(name)); err == nil {
				_, _ = conn.Write([]byte{1}) // fails only if the asker has hung up
				<-ctx.Done()
				end()
			}
		})
	}
}
