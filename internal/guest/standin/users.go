package standin

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// users is the part of a desktop that serves its users.
type users struct {
	port     *port.Port
	site     cluster.Site
	services *service.Host // nil until someone has connected since the boot
	theirs   bool          // the last batch was theirs
	inbox    port.Inbox
}

// wait returns how long the desktop may sleep.
func (u *users) wait(now clock.Time) time.Duration {
	if u.services == nil {
		return forever
	}
	return max(u.services.Deadline().Sub(now), 0)
}

// serveUsers is part of each step. A desktop that nobody has connected to is left exactly as its workload makes it.
func (d *desktop) serveUsers(elapsed time.Duration) {
	if !d.work.Ready() {
		return
	}
	u := &d.users
	letters := u.inbox.Collect()
	if u.services == nil {
		if len(letters) == 0 && len(d.work.Lent()) == 0 {
			return
		}
		u.services = service.NewHost(clock.Now(), service.Config{
			Desktop: service.Desktop{Name: d.config.Desktop, ID: d.config.DesktopID},
			Apps:    apps.All(), Work: d.work, MemoryBytes: d.config.MemoryBytes, Site: u.site, Epoch: d.epoch, Send: u.port.Send,
		})
	}
	u.services.Resume(d.epoch)
	for _, l := range letters {
		u.services.Receive(l.At, l.Route, l.Packet)
	}
	u.services.Step(clock.Now(), elapsed)
}

// nextBatch lets the services and the workload take turns at the disk.
func (d *desktop) nextBatch() (b *workload.Batch) {
	u := &d.users
	if u.services == nil {
		return d.work.NextBatch()
	}
	// The services ask first, since asking may call for a batch of the workload's.
	theirs := u.services.NextBatch()
	if theirs == nil || u.theirs {
		b = d.work.NextBatch()
	}
	if u.theirs = b == nil && theirs != nil; u.theirs {
		return theirs
	}
	return b
}
