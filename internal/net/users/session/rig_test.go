package session

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// services are "echo"; "count", which adds up its input in a place that no session owns, and never answers; and "stuck".
type services struct {
	total *int
	last  *byte // that "count" took
}

var serviceNames = []string{"echo", "count", "stuck", "drip"}

func (services) Accept(name string) (uint8, error) {
	if i := slices.Index(serviceNames, name); i >= 0 {
		return uint8(i), nil
	}
	return 0, ErrNoService
}

func (s services) Serve(c *Conn) {
	n := len(c.Input())
	switch serviceNames[c.Service()] {
	case "echo":
		n = min(n, c.Room())
		c.Write(c.Input()[:n])
	case "count":
		if *s.total += n; n > 0 {
			*s.last = c.Input()[n-1]
		}
	case "drip": // which the test polls
		c.TakeSlowly()
		return
	default:
		return
	}
	if c.Consume(n); c.Ended() && len(c.Input()) == 0 {
		c.Close()
	}
}

// A process is a desktop on one machine, which has a clock of its own.
type process struct {
	*Server
	memory []byte
	skew   clock.Time
	paused bool
	inbox  []datagram
}

type datagram struct {
	at      clock.Time
	route   byte // the client's index, times 16, plus its gateway
	data    []byte
	outward bool
}

// A rig is a desktop, its clients, and a network between them, on a simulated clock.
type rig struct {
	shown []Label // by the desktop to its host

	t      require.TestingT
	random *rand.Rand
	now    clock.Time
	plan   Plan

	desktop     *process
	zombies     []*process // of earlier epochs, which go on running
	boot, epoch cluster.Epoch
	total       int
	last        byte

	clients  []*Client
	gateways []byte
	dead     map[*Client]bool

	loss, repeats float64
	delay, jitter time.Duration
	flying        []datagram
	history       []datagram
}

func newRig(t require.TestingT, seed uint64, desktopMemory int64) *rig {
	r := &rig{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Time(time.Hour), plan: NewPlan(desktopMemory), dead: map[*Client]bool{}}
	r.delay = time.Millisecond
	r.reboot()
	return r
}

func (r *rig) reboot() {
	memory := bytes.Repeat([]byte{0xa5}, r.plan.Size())
	r.plan.Format(memory)
	r.boot = r.epoch + 1
	r.start(memory)
}

// move keeps nothing but the bytes of memory.
func (r *rig) move() { r.start(bytes.Clone(r.desktop.memory)) }

func (r *rig) start(memory []byte) {
	r.epoch++
	p := &process{memory: memory, skew: clock.Time(r.random.Int64N(int64(time.Second)))}
	p.Server = NewServer(r.now+p.skew, ServerConfig{
		Plan: r.plan, Memory: memory, Boot: r.boot, Epoch: r.epoch, Handler: services{&r.total, &r.last},
		Send: func(route, packet []byte) {
			if l, ok := LabelOf(packet); ok {
				r.shown = append(r.shown, l)
			} else {
				r.post(route[0], packet, true)
			}
		},
	})
	r.desktop = p
}

func (r *rig) client() *Client {
	r.clients, r.gateways = append(r.clients, NewClient(r.now, r.random.Uint64())), append(r.gateways, 0)
	return r.clients[len(r.clients)-1]
}

func (r *rig) reroute(i int) {
	r.gateways[i] = (r.gateways[i] + 1) % 16
	r.clients[i].Reroute(r.now)
}

func (r *rig) post(route byte, packet []byte, outward bool) {
	if len(packet) > MaxPacket {
		require.Fail(r.t, "the packet is too long")
	}
	d := datagram{route: route, data: bytes.Clone(packet), outward: outward}
	r.history = append(r.history, d)
	for again := r.random.Float64() >= r.loss; again; again = r.random.Float64() < r.repeats {
		d.at = r.now.Add(r.delay + time.Duration(r.random.Int64N(int64(r.jitter)+1)))
		r.flying = append(r.flying, d)
	}
}

// replay sends again some of all the packets that there have ever been.
func (r *rig) replay(count int) {
	for range min(count, len(r.history)) {
		r.flying = append(r.flying, r.history[r.random.IntN(len(r.history))])
	}
}

// step lets time pass, delivers what is due, and runs every end once.
func (r *rig) step(elapsed time.Duration) {
	r.now = r.now.Add(elapsed)
	slices.SortStableFunc(r.flying, func(a, b datagram) int { return cmp.Compare(a.at, b.at) })
	processes := append(slices.Clip(r.zombies), r.desktop)
	for ; len(r.flying) > 0 && r.flying[0].at <= r.now; r.flying = r.flying[1:] {
		d, i := r.flying[0], r.flying[0].route/16
		if d.at = r.now; !d.outward {
			for _, p := range processes {
				p.inbox = append(p.inbox, d)
			}
		} else if d.route%16 == r.gateways[i] && !r.dead[r.clients[i]] {
			r.clients[i].Receive(r.now, d.data)
		}
	}
	for _, p := range processes {
		if !p.paused {
			for _, d := range p.inbox {
				p.Receive(d.at+p.skew, []byte{d.route}, d.data)
			}
			p.inbox = nil
			p.Step(r.now+p.skew, elapsed)
		}
	}
	for i, c := range r.clients {
		if !r.dead[c] {
			c.Step(r.now, func(packet []byte) { r.post(byte(i)*16+r.gateways[i], packet, false) })
		}
	}
}

func (r *rig) run(length time.Duration) {
	for range 100 {
		r.step(length / 100)
	}
}

func (r *rig) until(what string, done func() bool) {
	for giveUp := r.now.Add(2 * time.Minute); !done(); r.step(5 * time.Millisecond) {
		if r.now > giveUp {
			require.FailNow(r.t, "this never happened: "+what)
		}
	}
}

func (r *rig) dial(c *Client, service string) (p *Pipe, err error) {
	p = c.Dial(service, func() {})
	r.until("an answer to a dial", func() (accepted bool) {
		accepted, err = p.Accepted()
		return accepted || err != nil
	})
	return p, err
}

func (r *rig) mustDial(c *Client, service string) *Pipe {
	p, err := r.dial(c, service)
	require.NoError(r.t, err)
	return p
}

func (r *rig) write(p *Pipe, data []byte) {
	r.until("a write", func() bool {
		n, err := p.Write(data)
		require.NoError(r.t, err)
		data = data[n:]
		return len(data) == 0
	})
}

// drain reads until the connection ends, and returns what it read and why it ended.
func (r *rig) drain(p *Pipe) (all []byte, err error) {
	r.until("the end of a connection", func() bool {
		var more []byte
		more, err = available(p)
		all = append(all, more...)
		return err != nil
	})
	return all, err
}

func available(p *Pipe) ([]byte, error) {
	data := make([]byte, p.input.Len())
	n, err := p.Read(data)
	return data[:n], err
}
