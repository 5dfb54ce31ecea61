package rig

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Delayed command is one whose client has given up, while the network still holds its last bytes.
type Delayed struct {
	node     net.Conn
	held     []byte
	received atomic.Int64 // bytes from the node
}

// Delay runs an admin's command through a node, and holds back what it sends later than a given time after the node's first
// answer. It returns nil if the command got through before that.
func (c *Cluster) Delay(ctx context.Context, node string, after time.Duration, args ...string) (*Delayed, error) {
	const giveUp = 500 * time.Millisecond
	listener, err := c.listen(node)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	settings, file := c.admin, c.Path(".toml")
	settings.API, settings.Via = []string{c.apis[node]}, map[string]string{c.apis[node]: listener.Addr().String()}
	defer os.Remove(file)
	shell := c.shell(node, func() (string, error) { return file, c.clientFile(file, settings) })

	d := new(Delayed)
	if d.node, err = c.links.Dial(ctx, cluster.Node(node), "tcp", c.apis[node]); err != nil {
		return nil, err
	}
	relayed := make(chan error, 1)
	go func() { relayed <- d.relay(listener, after) }()
	cmd, err := shell.start(ctx, nil, nil, args...)
	if err != nil {
		return nil, errors.Join(err, d.node.Close())
	}
	// An interrupt would have it send a cancellation after the order.
	defer time.AfterFunc(giveUp, func() { _ = cmd.Process.Kill() }).Stop()
	_ = cmd.Wait() // the exit code says it all
	listener.Close()
	if err := <-relayed; err != nil || cmd.ProcessState.Exited() || len(d.held) == 0 {
		return nil, errors.Join(err, d.node.Close())
	}
	return d, nil
}

// relay serves one connection, and returns when the client has gone. What the node sends is read until d.node is closed.
func (d *Delayed) relay(listener net.Listener, after time.Duration) error {
	client, err := listener.Accept()
	if err != nil {
		return err
	}
	defer client.Close()
	var holdFrom atomic.Int64
	go func() {
		for buffer := make([]byte, 32<<10); ; {
			n, err := d.node.Read(buffer)
			if err != nil {
				return
			}
			holdFrom.CompareAndSwap(0, time.Now().Add(after).UnixNano())
			d.received.Add(int64(n))
			_, _ = client.Write(buffer[:n]) // the client may have gone
		}
	}()
	for buffer := make([]byte, 32<<10); ; {
		n, err := client.Read(buffer)
		if err != nil {
			return nil // however the client went
		}
		if from := holdFrom.Load(); from != 0 && time.Now().UnixNano() >= from {
			d.held = append(d.held, buffer[:n]...)
		} else if _, err := d.node.Write(buffer[:n]); err != nil {
			return err
		}
	}
}

// Deliver lets the bytes through, waits for the node to act on them, and reports whether it answered.
func (d *Delayed) Deliver(ctx context.Context, wait time.Duration) (answered bool) {
	const leastAnswer = 100 // bytes; more than a connection's own chatter
	before := d.received.Load()
	if _, err := d.node.Write(d.held); err != nil {
		return false // the node has restarted
	}
	Rest(ctx, wait)
	return d.received.Load()-before >= leastAnswer
}

// Drop ends the connection, with whatever is still held back.
func (d *Delayed) Drop() { d.node.Close() }
