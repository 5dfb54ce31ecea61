package machine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/disk"
)

// ErrDiskInUse refuses an outside client the disk of a guest that uses it.
var ErrDiskInUse = errors.New("is running and uses its disk, which a second writer would corrupt; stop it first")

// errStarted ends an outside client's access for good, since what it has cached may be out of date.
var errStarted = fmt.Errorf("%w: it has been started or stopped since its disk was opened", ledger.ErrOvertaken)

// ErrReplaced ends the connection of an outside client, since a later one has the disk.
var ErrReplaced = errors.New("another connection has opened the disk")

// Disks serves desktops' disks over NBD, to their guests and to outside clients.
type Disks struct {
	pool  *Pool
	site  *site.Handle
	depot *depot.Depot

	mu    sync.Mutex
	users map[string]*connection // by guest ID, or by a slash and the desktop's name
}

type connection struct {
	cancel context.CancelCauseFunc
	ended  chan struct{}
}

// NewDisks returns a server for the disks of the pool's guests.
func NewDisks(pool *Pool, h *site.Handle, layers *depot.Depot) *Disks {
	return &Disks{pool: pool, site: h, depot: layers, users: map[string]*connection{}}
}

// Serve answers guests, each of which asks for its ID as the export, until ctx ends.
func (d *Disks) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := accept.Next(ctx, listener.Accept, nil)
		if ctx.Err() != nil {
			return nil // closing the listener is how it is stopped
		} else if err != nil {
			return fmt.Errorf("accept a guest's disk connection: %w", err)
		}
		connections.Go(func() { _ = d.serve(ctx, conn, d.openForGuest) }) // the guest dials again
	}
}

func (d *Disks) openForGuest(ctx context.Context, id string) (string, *disk.Disk, error) {
	m := d.pool.Find(id)
	if m == nil {
		return "", nil, nbd.ErrDisconnect
	}
	record, err := d.site.Until(ctx, m.Config().Desktop, func(r *ledger.Desktop) bool { return r.Spec.DiskBytes > 0 })
	if err != nil {
		return "", nil, err
	}
	device, err := disk.Open(ctx, d.site, d.depot, record, disk.User{Epoch: m.Epoch, Guest: true, Retries: record.Spec.Guest == standin.Command})
	return id, device, err
}

// Attach serves the disk of a desktop that this node hosts to an outside client, until the desktop's epoch ends.
// Starting a desktop ends its epoch, so the client never shares the disk with a guest. Nor does it follow one: seen is the
// desktop as it was when the client first opened the disk, or nil. saw is as in disk.User.
func (d *Disks) Attach(ctx context.Context, name string, seen *ledger.Seen, conn net.Conn, saw func(ledger.Bookmark)) error {
	var epoch cluster.Epoch
	var record *ledger.Desktop
	d.site.Do(func() { epoch, record = d.site.Agent.Hosting(name).Epoch, d.site.Agent.State().Desktop(name) })
	if err := cmp.Or(errIfUnsettled(record, epoch), d.errIfUsed(record, seen)); err != nil {
		return err
	}
	if err := d.depot.AwaitSecond(ctx, d.site, record); err != nil {
		return err
	}
	var watching sync.WaitGroup
	ctx, end := context.WithCancel(ctx)
	var refusal error
	watching.Go(func() { // so that a client which is idle hears of it too
		defer end()
		_, _ = d.site.Until(ctx, name, func(r *ledger.Desktop) bool { // or the connection has ended
			if refusal = r.ErrIfDeleted(); refusal == nil && r.Epoch != epoch {
				refusal = d.errIfUsed(r, seen)
			}
			if refusal == nil && r.Epoch != epoch { // so that it goes to the next host, which would take the desktop for idle
				refusal = fmt.Errorf("desktop %s has begun another epoch", name)
			}
			return refusal != nil
		})
	})
	err := d.serve(ctx, conn, func(ctx context.Context, _ string) (string, *disk.Disk, error) {
		device, err := disk.Open(ctx, d.site, d.depot, record, disk.User{Epoch: func() cluster.Epoch { return epoch }, Saw: saw})
		return "/" + name, device, err
	})
	end()
	watching.Wait()
	return cmp.Or(refusal, err)
}

// Attached reports whether an outside client has a desktop's disk.
func (d *Disks) Attached(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.users["/"+name] != nil
}

// errIfUnsettled refuses a record that is not of the epoch in which this node owns the desktop.
// Between OPEN and the verdict it is still the standby's, and says nothing true of the guest.
func errIfUnsettled(r *ledger.Desktop, owned cluster.Epoch) error {
	switch {
	case owned == 0:
		return fmt.Errorf("desktop %s is %w", r.Name, ledger.ErrNotHere)
	case r.Epoch != owned || r.Presence != ledger.Resident || !r.Phase().Whole():
		return fmt.Errorf("desktop %s is %w", r.Name, ledger.ErrBusy)
	}
	return nil
}

// errIfUsed refuses the disk of a resident whose guest uses it, or may have since it was seen.
func (d *Disks) errIfUsed(r *ledger.Desktop, seen *ledger.Seen) error {
	if r.Presence != ledger.Resident {
		return nil
	}
	uses := d.pool.usesDisk(r.Name, r.Spec)
	switch powered, refitted := r.Handled(seen); {
	case r.Save != nil || r.Dozing() && !uses:
		return r.ErrIfAsleep()
	case uses && !r.Stopped:
		return fmt.Errorf("desktop %s %w", r.Name, ErrDiskInUse)
	case powered && (uses || refitted):
		return fmt.Errorf("desktop %s %w", r.Name, errStarted)
	}
	return nil
}

// serve answers one connection. It first ends the same user's last, so that an old write cannot land on a newer one.
func (d *Disks) serve(ctx context.Context, conn net.Conn, open func(ctx context.Context, export string) (user string, _ *disk.Disk, _ error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := &connection{cancel, make(chan struct{})}
	defer close(c.ended)
	var claimed string
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.users[claimed] == c {
			delete(d.users, claimed)
		}
	}()
	err := nbd.Serve(ctx, conn, func(export string) (nbd.Device, error) {
		user, device, err := open(ctx, export)
		if err != nil {
			return nil, err
		}
		d.mu.Lock()
		last := d.users[user]
		d.users[user], claimed = c, user
		d.mu.Unlock()
		if last != nil && last != c {
			last.cancel(ErrReplaced)
			<-last.ended
		}
		return d.pool.Find(user).watched(device), nil
	})
	if cause := context.Cause(ctx); errors.Is(cause, ErrReplaced) {
		return cause
	}
	return err
}
