package e2e

import (
	"context"
	"encoding/gob"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/node"
)

// stepsVariable names the socket on which a daemon reports each step of a cutover, and waits to be let go on.
const stepsVariable = "DRIFTDESK_TEST_STEPS"

// hookedPath names the file that exists while a desktop has a hook. Without it a daemon reports only that an attempt has begun,
// since each wait for the test inside a pause lengthens the freeze.
func hookedPath(steps, desktop string) string { return steps + "." + desktop }

func (w *world) stepsPath() string { return filepath.Join(w.dir, "steps") }

// A step is a node.Step at which a daemon is waiting.
type step struct {
	Node          cluster.Node
	Name, Desktop string
	Epoch         cluster.Epoch
}

// An order lets a daemon go on.
type order struct {
	Spoil page.Number   // at "check", unless it is zero: first flip one byte of this page
	Delay time.Duration // of this step alone, while the daemon's others go on
}

// dialSteps returns the hook of a daemon under test.
func dialSteps(path string, self cluster.Node) (node.Hook, error) {
	conn, err := socket.Dial(context.Background(), path)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	out, in := gob.NewEncoder(conn), gob.NewDecoder(conn)
	return func(s node.Step) {
		if _, err := os.Stat(hookedPath(path, s.Desktop)); err != nil && s.Name != "send Prepare" {
			return
		}
		var o order
		mu.Lock()
		if out.Encode(step{self, s.Name, s.Desktop, s.Epoch}) == nil && in.Decode(&o) == nil && o.Spoil != 0 {
			spoil(s.Guest.Memory(), o.Spoil)
		}
		if mu.Unlock(); o.Delay > 0 {
			<-time.After(o.Delay)
		}
	}, nil
}

func spoil(region *memory.Region, n page.Number) {
	content := make([]byte, page.Size)
	if region.Read(n, content) == nil {
		content[page.Size-1] ^= 0xff
		_ = region.Write(n, content) // a failure shows as a checksum that matches
	}
}

// serveSteps answers daemons until the listener is closed and they have all gone.
func serveSteps(listener net.Listener, decide func(step) order) {
	var daemons sync.WaitGroup
	defer daemons.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		daemons.Go(func() {
			defer conn.Close()
			for in, out := gob.NewDecoder(conn), gob.NewEncoder(conn); ; {
				var s step
				if in.Decode(&s) != nil || out.Encode(decide(s)) != nil {
					return
				}
			}
		})
	}
}
