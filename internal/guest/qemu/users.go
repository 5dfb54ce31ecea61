package qemu

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/guest/process"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/lan"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/vnc"
	"github.com/driftdesk/driftdesk/internal/guest/socket"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// The services, by their numbers.
const (
	consoleService = iota
	screenService
	packetService

	firstLayoutService = 32 // "vnc-us", and after it the screen with each other vnc.Layout
)

var services = func() map[string]uint8 {
	all := map[string]uint8{session.Console: consoleService, "vnc": screenService, guestnet.Service: packetService}
	for i, layout := range vnc.Layouts() {
		all["vnc-"+layout] = firstLayoutService + uint8(i)
	}
	return all
}()

// QEMU is polled, because it writes its console a byte at a time, and each would otherwise leave in a packet of its own.
const (
	pollWatched = 2 * time.Millisecond
	pollAlone   = 25 * time.Millisecond
)

// users is the part of a supervisor that serves the guest's users. It implements session.Handler.
type users struct {
	reserve *reserve
	control process.Control
	port    *port.Port
	inbox   port.Inbox
	console *console
	screen  *vnc.Relay
	deaf    atomic.Bool // QEMU would drop the screen's input, so the relay waits
	display socket.Pin  // QEMU's, which cannot listen again if its folder is removed
	agent   *vdagent.Agent
	lan     *lan.LAN
	outbox  *firmware.Outbox // nil with a BIOS. All that leaves the guest passes it, as a frame of its card or a packet of a session

	server       *session.Server // from the first run here
	served       clock.Time
	screenServed bool // in this turn
}

// newUsers calls wake, from any goroutine, when serve has work that cannot wait.
func newUsers(s spec, r *reserve, shell *process.Shell, wake func()) (u *users, err error) {
	const _ = uint(session.MinBuffer - vnc.MinRoom)
	u = &users{reserve: r, control: shell.Control, port: shell.Port, screen: vnc.NewRelay(&r.locks, func() (*net.UnixConn, error) {
		return u.display.Dial()
	})}
	if u.agent, err = vdagent.New(&r.agent); err != nil {
		return nil, err
	}
	if u.console, err = newConsole(&r.console); err != nil {
		return nil, err
	}
	u.lan, err = lan.New(lan.Config{
		State: &r.lan, MAC: identityOf(s.Config).mac(), Hostname: s.Config.Desktop, Search: resolve.SystemSettings().Search,
		Guest: s.Config.ID, Daemon: s.OutwardSocket, Node: s.Node, Wake: wake, Withhold: u.withhold,
	})
	return u, err
}

func (u *users) withhold(frame []byte, pass func([]byte)) bool {
	holds := u.outbox.Holds()
	if holds {
		kept := bytes.Clone(frame)
		u.outbox.Add(func() { pass(kept) })
	}
	return holds
}

func (u *users) send(route, packet []byte) {
	if !u.outbox.Holds() {
		u.sendNow(route, packet)
		return
	}
	to, kept := bytes.Clone(route), bytes.Clone(packet)
	u.outbox.Add(func() { u.sendNow(to, kept) })
}

// sendNow checks the lease for each packet, since the whole node may have been paused after its turn began.
func (u *users) sendNow(route, packet []byte) {
	if u.control.Permit().Leased() {
		u.port.Send(route, packet)
	}
}

// resume is called each time that the guest is about to run.
func (u *users) resume(p process.Permit) {
	u.served = p.Now
	u.console.putBack()
	if u.server == nil {
		u.server = session.NewServer(p.Now, session.ServerConfig{
			Plan: sessionPlan, Memory: u.reserve.sessions[:sessionPlan.Size()], Boot: u.reserve.booted, Epoch: p.Epoch, Handler: u, Send: u.send,
		})
		if u.reserve.heldAt != u.reserve.clock {
			u.reserve.lan.ForgetHolders()
		}
		u.lan.Arrive()
		if u.agent.Arrive(time.Now()); u.reserve.model >= agentModel {
			u.screen.Agent, u.screen.Transfers = u.agent, &u.reserve.transfers
		}
	}
	u.server.Resume(p.Epoch)
}

// serve does what is due while the guest runs, and returns how long to wait before the next call.
func (u *users) serve(now clock.Time) time.Duration {
	u.screenServed = !u.deaf.Load()
	u.outbox.Release()
	for _, l := range u.inbox.Collect() {
		u.server.Receive(l.At, l.Route, l.Packet)
	}
	u.console.listen()
	u.agent.Step(time.Now())
	wait := pollAlone
	if u.lan.Step() {
		wait = pollWatched
	}
	for _, service := range services {
		for c := range u.server.Conns(service) {
			u.Serve(c)
			wait = pollWatched
		}
	}
	if u.screenServed {
		u.screen.Sweep()
	}
	u.server.Step(clock.Now(), min(now.Sub(u.served), time.Second)) // for any longer, it had no lease
	u.served = now
	return min(wait, max(min(u.server.Deadline(), u.lan.Deadline()).Sub(now), 0))
}

// lastWordsWithin is how long a guest that has powered off may wait for its console's readers.
const lastWordsWithin = 5 * time.Second

// lastWords goes on serving the console of a guest that has powered off, until its readers have all that it said.
func (u *users) lastWords() {
	for end := clock.Now().Add(lastWordsWithin); u.server != nil; time.Sleep(pollWatched) {
		p := u.control.Permit()
		if !p.MayRun() || p.Now >= end {
			return
		}
		u.control.Beat(p)
		if u.serve(p.Now); u.console.delivered(u.server.Conns(consoleService)) {
			return
		}
	}
}

func (u *users) Accept(name string) (uint8, error) {
	service, ok := services[name]
	if !ok || service == packetService && u.reserve.model == firstModel {
		return 0, session.ErrNoService
	}
	return service, nil
}

func (u *users) Serve(c *session.Conn) {
	switch c.Service() {
	case consoleService:
		c.TakeSlowly()
		u.console.serve(c)
	case packetService:
		u.lan.Serve(c)
	default:
		if c.TakeSlowly(); u.screenServed {
			u.screen.Serve(c, vnc.Layout(max(c.Service(), firstLayoutService)-firstLayoutService))
		}
	}
}
