package check

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/screen"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// A User is all that a desktop's user sent to its screen and got from it, on one connection after another.
type User struct {
	connections []*connection
	keys        []*key // in order of sending
	ways        []way
	seen        int64
}

type connection struct {
	dialed, accepted, heard, ended clock.Time
	err                            error // why it ended

	viewer  screen.Viewer
	sent    screen.Input
	taken   screen.Input // as the desktop last said
	pending []*key
	spans   []span
	flaw    string // the first sign that bytes went astray, after which nothing more is believed
	flawAt  clock.Time
}

// A key is something that the user waits for an answer to: some input, or the dialing of a connection.
type key struct {
	sent, answered clock.Time   // the end of its connection answers it too
	input          screen.Input // up to and including it
	site           cluster.Site // of the gateway
	echoed         bool         // it is input, and the desktop answered it
}

// A span is a row of updates that were written in one epoch.
type span struct {
	epoch  cluster.Epoch
	first  clock.Time // when the first came
	newest clock.Time // when the last key that they answered was sent
}

// A way is a gateway, and the time in which it may have been the one in use.
type way struct {
	node     cluster.Node
	from, to clock.Time
	noted    clock.Time
}

// Via notes which gateway is in use. It must come before any other call, and then regularly.
func (u *User) Via(at clock.Time, gateway cluster.Node) {
	n := len(u.ways)
	switch {
	case n == 0:
		u.ways = []way{{gateway, at, never, at}}
	case u.ways[n-1].node == gateway:
		u.ways[n-1].noted = at
	default:
		u.ways[n-1].to = at
		u.ways = append(u.ways, way{gateway, u.ways[n-1].noted, never, at})
	}
}

// Dialing starts a connection. The one before must have ended.
func (u *User) Dialing(at clock.Time) {
	u.connections = append(u.connections, &connection{dialed: at, heard: at, ended: never})
	u.press(at)
}

// Connected notes that the desktop has accepted it.
func (u *User) Connected(at clock.Time) {
	c := u.current()
	c.pending[0].answered, c.pending, c.accepted, c.heard = at, nil, at, at
}

// Typed notes input, before it is written. It must not be empty.
func (u *User) Typed(at clock.Time, p []byte) {
	c := u.current()
	c.sent = c.sent.And(p)
	u.press(at)
}

// Saw notes output.
func (u *User) Saw(at clock.Time, p []byte) {
	c := u.current()
	if u.seen, c.heard = u.seen+int64(len(p)), at; c.flaw != "" {
		return
	}
	updates, err := c.viewer.Take(p)
	for _, update := range updates {
		if wrong := c.take(at, update); wrong != nil {
			err = wrong
			break
		}
	}
	if err != nil {
		c.flaw, c.flawAt = err.Error(), at
	}
}

// Ended notes that the connection, or its dialing, has failed. With no error, the user has hung up.
func (u *User) Ended(at clock.Time, err error) {
	c := u.current()
	for _, k := range c.pending {
		k.answered = at
	}
	c.ended, c.err, c.pending = at, err, nil
}

// Seen returns how many bytes of output have come.
func (u *User) Seen() int64 { return u.seen }

// Open reports whether there is a connection, or its dialing, that has not ended.
func (u *User) Open() bool { return len(u.connections) > 0 && u.current().ended == never }

// Waiting reports whether an answer is still to be expected.
func (u *User) Waiting() bool {
	return len(u.connections) > 0 && u.current().flaw == "" && len(u.current().pending) > 0
}

func (u *User) current() *connection { return u.connections[len(u.connections)-1] }

func (u *User) press(at clock.Time) {
	c := u.current()
	k := &key{sent: at, answered: never, input: c.sent, site: u.ways[len(u.ways)-1].node.Site()}
	u.keys, c.pending = append(u.keys, k), append(c.pending, k)
}

// take matches an update with the keys that it answers. A key is too short to be split on its way.
func (c *connection) take(at clock.Time, update screen.Update) error {
	if len(c.spans) == 0 || c.spans[len(c.spans)-1].epoch != update.Epoch {
		c.spans = append(c.spans, span{epoch: update.Epoch, first: at})
	}
	for len(c.pending) > 0 && c.pending[0].input.Bytes <= update.Input.Bytes {
		k := c.pending[0]
		k.answered, k.echoed, c.taken, c.pending = at, true, k.input, c.pending[1:]
		c.spans[len(c.spans)-1].newest = k.sent
	}
	if update.Input != c.taken {
		return fmt.Errorf("the desktop took %d bytes of input with the sum %08x, where %d of the %d sent have the sum %08x",
			update.Input.Bytes, update.Input.Sum, c.taken.Bytes, c.sent.Bytes, c.taken.Sum)
	}
	return nil
}

func (c *checker) checkConnections() {
	var highest cluster.Epoch
	for _, conn := range c.User.connections {
		if conn.flaw != "" {
			c.violate(Stream, conn.flawAt, "%s", conn.flaw)
		} else if len(conn.pending) > 0 && !c.BrokeOff {
			c.violate(Connection, conn.pending[0].sent, "the user's connection never answered again")
		}
		for _, s := range conn.spans {
			switch {
			case c.bootOf(s.epoch) == 0:
				c.violate(StaleOutput, s.first, "the user got output from epoch %d, in which the desktop never ran", s.epoch)
			case s.epoch < highest:
				c.violate(StaleOutput, s.first, "the user got output from epoch %d after some from epoch %d", s.epoch, highest)
			case s.newest > c.fence(s.epoch):
				c.violate(StaleOutput, s.newest, "epoch %d answered input that was sent after a later one had begun to run", s.epoch)
			case c.bootOf(s.epoch) != c.bootOf(conn.spans[0].epoch):
				c.violate(Connection, s.first, "the desktop rebooted in epoch %d, and the user was not told", c.bootOf(s.epoch))
			}
			highest = max(highest, s.epoch)
		}
		c.checkEnding(conn)
	}
	for _, k := range c.User.keys {
		if k.echoed {
			c.KeysAnswered++
		}
	}
	c.OutputBytes = c.User.seen
}

func (c *checker) checkEnding(conn *connection) {
	switch {
	case conn.err == nil:
	case errors.Is(conn.err, session.ErrRebooted) && c.rebootedUnder(conn):
		c.RebootsTold++
	case errors.Is(conn.err, session.ErrRebooted):
		c.violate(Connection, conn.ended, "the user was told that the desktop had rebooted, and it had not")
	case errors.Is(conn.err, session.ErrForgotten) && conn.ended.Sub(conn.heard) > session.Timeout-time.Second:
		// The silence needs a fault to explain it, like any other.
	default:
		c.violate(Connection, conn.ended, "the user's connection ended: %v", conn.err)
	}
}

// rebootedUnder reports whether the desktop lost the memory that held a connection, before that ended.
func (c *checker) rebootedUnder(conn *connection) bool {
	for _, r := range c.runs {
		if r.start.Booted && conn.dialed < r.start.At && r.start.At <= conn.ended && (conn.spans == nil || r.start.Epoch > conn.spans[len(conn.spans)-1].epoch) {
			return true
		}
	}
	return false
}

// bootOf returns the epoch of the boot whose memory ran in an epoch, or zero if none did.
func (h *History) bootOf(epoch cluster.Epoch) (boot cluster.Epoch) {
	for _, r := range h.runs {
		if r.start.Booted {
			boot = r.start.Epoch
		}
		if r.start.Epoch == epoch {
			return boot
		}
	}
	return 0
}
