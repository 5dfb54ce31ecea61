package standin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
)

// One machine cannot hold a process for each of a city's desktops. So while ShareVariable is in a daemon's
// environment, its stand-ins of at most MaxShared bytes live in one process, which runs until it is killed.
// Each still has its own lease, memory and disk. The lab sets it.
// It is off otherwise, since one crash then ends them all. Set it only to play thousands of tiny desktops on one machine.
// journal/lab-cost.md has what the lab's processes cost, and no figure for this gain alone.
const (
	ShareVariable = "DRIFTDESK_SHARE"
	MaxShared     = 2 << 20
)

// sharedName is that process's folder, beside those of the guests. Adopt passes over it.
const sharedName = ".shared"

// A tenancy asks the shared process to run a guest. It hangs up once the guest's socket is listening.
type tenancy struct {
	Spec spec
	Dir  string
}

// lodge starts a guest in the shared process.
func (d *Driver) lodge(ctx context.Context, t tenancy) error {
	conn, err := d.dialShared(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := json.NewEncoder(conn).Encode(t); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, conn)
	return err
}

func (d *Driver) dialShared(ctx context.Context) (*net.UnixConn, error) {
	d.sharing.Lock()
	defer d.sharing.Unlock()
	dir := filepath.Join(d.options.Dir, sharedName)
	conn, err := socket.Dial(ctx, filepath.Join(dir, process.SocketName))
	if !process.Ended(err) {
		return conn, err
	}
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return nil, err
	}
	child, err := process.Spawn(dir, Command, spec{Shared: true})
	if err != nil {
		return nil, err
	}
	_ = child.Release()
	return socket.Dial(ctx, filepath.Join(dir, process.SocketName))
}

// serveTenants is the shared process.
func serveTenants(listener net.Listener) error {
	for {
		conn, err := accept.Next(context.Background(), listener.Accept, nil)
		if err != nil {
			return err
		}
		go func() { // the process's end is theirs too
			var t tenancy
			if err := json.NewDecoder(io.LimitReader(conn, process.MaxSpec)).Decode(&t); err != nil {
				conn.Close()
				return
			}
			t.run(conn)
		}()
	}
}

// run is to a tenant what Main is to a process. A pair of sockets stands for its pidfd: the daemon's
// end becomes readable once the guest has ended, and shutting that end down kills the guest.
func (t tenancy) run(request net.Conn) {
	complain := func(err error) { _ = os.WriteFile(filepath.Join(t.Dir, process.LogName), fmt.Append(nil, err), 0o600) }
	defer request.Close()
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		complain(err)
		return
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "life"), os.NewFile(uintptr(ends[1]), "life")
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer ours.Close()
	defer theirs.Close()
	listener, err := socket.Listen(filepath.Join(t.Dir, process.SocketName))
	if err != nil {
		complain(err)
		return
	}
	defer listener.Close()
	request.Close()

	ctx, kill := context.WithCancel(context.Background())
	watcher.Go(func() {
		defer kill()
		_, _ = io.Copy(io.Discard, ours)
	})
	if err := serve(ctx, t.Spec, listener, theirs); err != nil && ctx.Err() == nil {
		complain(err)
	}
}
