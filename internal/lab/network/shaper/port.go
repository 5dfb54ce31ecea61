package shaper

import (
	"container/heap"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/nonblock"
)

// tick spaces a port's wake-ups, which cost far more than its packets do. A port
// that is to wake at the next tick anyway does not wake for arrivals, so on a
// busy link a packet may wait up to one tick before it is seen.
const tick = 500 * time.Microsecond

type packet struct {
	due    time.Duration // when it leaves the stage that it is in
	serial uint64        // orders packets that are due together
	size   int
	data   [MTU]byte
}

// A schedule is a heap of packets, soonest first.
type schedule []*packet

func (s schedule) Len() int      { return len(s) }
func (s schedule) Swap(i, j int) { s[i], s[j] = s[j], s[i] }
func (s schedule) Less(i, j int) bool {
	return s[i].due < s[j].due || s[i].due == s[j].due && s[i].serial < s[j].serial
}
func (s *schedule) Push(p any) { *s = append(*s, p.(*packet)) }
func (s *schedule) Pop() any {
	p := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return p
}

// take removes and returns the soonest packet, or nil if none is due by now.
func (s *schedule) take(now time.Duration) *packet {
	if len(*s) == 0 || (*s)[0].due > now {
		return nil
	}
	return heap.Pop(s).(*packet)
}

// A port carries all the packets that are going to one site. Owning them by
// destination means that no packet changes threads: only the source's upward
// lane is shared, for one short step.
type port struct {
	core     *core
	site     int
	down     *sharedLane
	climbing schedule // on their way to the core, from any site
	falling  schedule // on their way from it
	free     []*packet
	serial   uint64
}

func (c *core) port(site int) *port { return &port{core: c, site: site, down: &c.down[site]} }

// run serves a device until that fails.
func (p *port) run(device int) error {
	poll := []unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}
	for {
		wait, watched := longestSleep, poll
		if due, ok := p.next(); ok {
			if wait = min(max(0, due.Truncate(tick)+tick-p.core.now()), wait); wait <= tick {
				watched = nil
			}
		}
		if err := sleep(watched, wait); err != nil {
			return fmt.Errorf("wait for packets: %w", err)
		}
		if err := p.receive(device); err != nil {
			return err
		}
		if err := p.deliver(device); err != nil {
			return err
		}
	}
}

func (p *port) next() (time.Duration, bool) {
	switch {
	case len(p.climbing) > 0 && len(p.falling) > 0:
		return min(p.climbing[0].due, p.falling[0].due), true
	case len(p.climbing) > 0:
		return p.climbing[0].due, true
	case len(p.falling) > 0:
		return p.falling[0].due, true
	}
	return 0, false
}

// receive empties the device. No backlog can then hide in the kernel: if reading
// can't keep up, deliveries run late, and that is measured.
func (p *port) receive(device int) error {
	const sourceSite = 14 // offset in an IPv4 header
	for {
		if len(p.free) == 0 {
			p.free = append(p.free, new(packet))
		}
		k := p.free[len(p.free)-1]
		size, err := nonblock.ReadNow(uintptr(device), k.data[:])
		if errors.Is(err, unix.EAGAIN) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read a packet: %w", err)
		}
		source := int(k.data[sourceSite])
		if size <= sourceSite || k.data[0]>>4 != 4 || source >= len(p.core.up) {
			continue
		}
		if due, next, ok := p.enter(source, size); ok {
			p.free = p.free[:len(p.free)-1]
			p.serial++
			k.due, k.serial, k.size = due, p.serial, size
			heap.Push(next, k)
		}
	}
}

// enter takes a packet through the first half of its way. It returns when that ends, and where the packet waits until then.
func (p *port) enter(source, size int) (due time.Duration, next *schedule, ok bool) {
	from, to := p.core.distances[source].Load(), p.core.distances[p.site].Load()
	if from == nil && to != nil {
		return p.core.now() + (*to)[source], &p.climbing, true
	}
	due, ok = p.core.up[source].pass(p.core.now(), size)
	if from != nil && to == nil {
		return due + (*from)[p.site], &p.falling, ok
	}
	return due, &p.climbing, ok
}

// deliver moves on every packet that is due.
func (p *port) deliver(device int) error {
	now := p.core.now()
	for k := p.climbing.take(now); k != nil; k = p.climbing.take(now) {
		var ok bool
		if k.due, ok = p.down.pass(k.due, k.size); ok {
			heap.Push(&p.falling, k)
		} else {
			p.free = append(p.free, k)
		}
	}
	for k := p.falling.take(now); k != nil; k = p.falling.take(now) {
		p.core.lateness.add(p.core.now() - k.due)
		if _, err := nonblock.WriteNow(uintptr(device), k.data[:k.size]); err != nil {
			return fmt.Errorf("write a packet: %w", err)
		}
		p.free = append(p.free, k)
	}
	return nil
}
