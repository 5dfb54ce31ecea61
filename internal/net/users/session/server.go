package session

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

// evictAfter is the silence after which a session that has nothing to lose is dropped to make room for another.
const evictAfter = 5 * keepAlive

// probeEvery is how often a silent client is asked to answer, while a service watches it.
const probeEvery = 50 * time.Millisecond

// ErrNotYet is how Handler.Accept holds up the client's session until the service is ready.
var ErrNotYet = errors.New("the service is starting")

// A Handler is a desktop's services.
type Handler interface {
	// Accept returns the number of the named service, or ErrNoService, ErrFull or ErrNotYet.
	Accept(name string) (service uint8, err error)

	// Serve is called when c is new, has new input or new room, or has ended, and again after it consumed or wrote.
	Serve(c *Conn)
}

// ServerConfig says where a Server lives, and what it serves.
type ServerConfig struct {
	Plan        Plan
	Memory      []byte // as Plan.Format or an earlier Server left it; aligned to 8 bytes
	Boot, Epoch cluster.Epoch
	Handler     Handler

	// Send is lent each packet, and the route by which its client was last heard.
	Send func(route, packet []byte)

	// Claim, if set, is told of each range of Memory beyond the Front before the Server writes to it.
	Claim func(offset, size int)
}

// A Server is a desktop's end of its sessions, in one process. Its memory changes only inside
// its methods, and is whole between them. It is for one goroutine at a time.
type Server struct {
	cfg      ServerConfig
	resumed  cluster.Epoch // in which Resume last ended the sessions
	table    *table
	peers    []*peer // by session; nil where that is free
	conns    []Conn
	open     int        // how many of them are in use
	now      clock.Time // of the last Step
	showAt   clock.Time // when the labels are next due
	output   []byte     // of the Conn whose turn it is
	outgoing [MaxPacket]byte
}

// A peer is a session in use.
type peer struct {
	*sessionState
	index  int
	stream *stream.Stream
	conns  map[uint64]*Conn
	ready  []*Conn // waiting for a turn
	broken bool

	watched bool // see Conn.Silence
	probed  clock.Time
}

// NewServer takes up the sessions in memory, and lets their clients know where the desktop now is.
func NewServer(now clock.Time, cfg ServerConfig) *Server {
	table, conns := cfg.Plan.open(cfg.Memory)
	s := &Server{cfg: cfg, table: table, peers: make([]*peer, cfg.Plan.sessions), conns: make([]Conn, len(conns)), now: now}
	for i := range s.peers {
		if table.sessions[i].serial != 0 {
			p := s.seat(now, i)
			p.stream.Restart(now)
			p.stream.Ping()
		}
	}
	for i := range conns {
		s.conns[i] = Conn{state: &conns[i], server: s, index: i}
		if session := conns[i].session; session != 0 {
			s.conns[i].join(s.peers[session-1])
		}
	}
	return s
}

// Resume goes on in the given epoch. A later one means that the desktop may have run elsewhere since, and lost that, so every session ends.
func (s *Server) Resume(epoch cluster.Epoch) {
	if epoch == s.cfg.Epoch {
		return
	}
	s.cfg.Epoch, s.resumed = epoch, epoch
	for _, p := range s.peers {
		if p != nil {
			s.drop(p)
		}
	}
}

func (s *Server) claim(offset, size int) {
	if s.cfg.Claim != nil {
		s.cfg.Claim(offset, size)
	}
}

func (s *Server) seat(now clock.Time, i int) *peer {
	s.claim(s.cfg.Plan.ringAt(i), s.cfg.Plan.ring)
	state, ring := &s.table.sessions[i], s.cfg.Memory[s.cfg.Plan.ringAt(i):s.cfg.Plan.ringAt(i+1)]
	s.peers[i] = &peer{sessionState: state, index: i, stream: stream.New(now, &state.stream, ring), conns: map[uint64]*Conn{}}
	return s.peers[i]
}

// Receive acts on a packet that arrived at the given time, by a route of at most MaxRoute bytes.
func (s *Server) Receive(at clock.Time, route, packet []byte) {
	h, body, err := decode(packet)
	if err != nil {
		return
	}
	if h.purpose == leave && isDismissal(packet) {
		s.dismiss(h.session)
		return
	}
	if h.purpose == label {
		if l, ok := LabelOf(packet); ok && len(route) == 0 {
			s.keepLabel(l)
		}
		return
	}
	p := s.find(h)
	if p == nil && h.purpose == carry {
		answer := header{unknown, h.session, h.serial, s.cfg.Boot, s.cfg.Epoch}
		if h.serial == 0 {
			answer.purpose, p = refuse, s.admit(at, h.session)
		} else if h.epoch < s.resumed { // which its user is told of as a reboot
			answer.boot = s.resumed
		}
		if p == nil {
			s.cfg.Send(route, answer.append(s.outgoing[:0]))
		}
	}
	switch {
	case p == nil:
	case h.purpose == carry:
		if h.epoch != s.cfg.Epoch {
			body.Echo = 0 // of another machine's clock
		}
		p.follow(at, route, body.Stamp)
		p.stream.Receive(at, body, func(record []byte) bool { return s.take(p, record) })
		if p.broken {
			s.drop(p)
		}
	case h.purpose == advise:
		p.stream.Limit(at, advised(packet))
	case h.purpose == leave:
		s.drop(p)
	}
}

func (s *Server) find(h header) *peer {
	for _, p := range s.peers {
		if p != nil && p.id != 0 && p.id == h.session && (h.serial == 0 || h.serial == p.serial && h.boot == s.cfg.Boot) {
			return p
		}
	}
	return nil
}

// admit opens a session, if there is a place for it.
func (s *Server) admit(now clock.Time, id uint64) *peer {
	if !slices.Contains(s.peers, nil) && !s.evict() && !s.merge() {
		return nil
	}
	i := slices.Index(s.peers, nil)
	s.table.serial++
	s.table.sessions[i] = sessionState{id: id, serial: s.table.serial}
	return s.seat(now, i)
}

// evict drops the session that has been silent for longest, if that is long enough, of those with no connection and nothing to deliver.
// Its client opens another unnoticed.
func (s *Server) evict() bool {
	var victim *peer
	for _, p := range s.peers {
		if p != nil && len(p.conns) == 0 && p.stream.Unacked() == 0 && p.silent >= evictAfter && (victim == nil || p.silent > victim.silent) {
			victim = p
		}
	}
	if victim != nil {
		s.drop(victim)
	}
	return victim != nil
}

// merge frees a place by having two ended sessions of one token share the other. A dismissal of that one then drops the input of both.
func (s *Server) merge() bool {
	first := map[Label]*peer{} // by token alone
	for _, p := range s.peers {
		if p.id != 0 {
			continue
		}
		var key Label
		if l := s.table.labels[p.index]; p.isOf(l.Session) {
			key.Token = l.Token
		}
		heir := first[key]
		if heir == nil {
			first[key] = p
			continue
		}
		for _, c := range p.conns {
			c.state.id, c.state.session = maxConn+1+uint64(c.index), uint8(heir.index+1) // an ID that no other has
			c.peer, c.queued, heir.conns[c.state.id] = heir, false, c
		}
		clear(p.conns)
		s.release(p)
		return true
	}
	return false
}

// follow sends a client's packets the way that its newest came.
func (p *peer) follow(now clock.Time, route []byte, stamp clock.Time) {
	if stamp < p.latest {
		return
	}
	p.silent, p.latest = 0, stamp
	if !bytes.Equal(route, p.route[:p.routeSize]) {
		p.routeSize = uint8(copy(p.route[:], route))
		p.stream.Restart(now)
	}
}

// drop ends a session. Its services get what input there is.
func (s *Server) drop(p *peer) {
	for i := range s.conns {
		if c := &s.conns[i]; c.peer == p {
			c.abandon()
		}
	}
	if p.id != 0 {
		p.id, p.latest = 0, clock.Time(p.id)
	}
	s.release(p)
}

// dismiss drops the session with that ID, even if it has ended, and the services get no more of its input.
func (s *Server) dismiss(id uint64) {
	for _, p := range s.peers {
		if p.isOf(id) {
			for _, c := range p.conns {
				c.state.head, c.state.tail = 0, 0
			}
			s.drop(p)
		}
	}
}

// release frees the place of a session that has ended, once it has no connection.
func (s *Server) release(p *peer) {
	if len(p.conns) == 0 {
		*p.sessionState, s.peers[p.index] = sessionState{}, nil
	}
}

// take acts on a frame, or reports that it cannot yet.
func (s *Server) take(p *peer, record []byte) bool {
	f, err := decodeFrame(record)
	switch c := p.conns[f.conn]; {
	case err != nil || p.broken:
		p.broken = true
	case c != nil:
		p.broken = !c.take(f)
	case f.kind == openFrame:
		return s.accept(p, f)
	}
	return true
}

func (s *Server) accept(p *peer, f frame) bool {
	service, err := s.cfg.Handler.Accept(string(f.data))
	if err == nil && (s.open == len(s.conns) || s.isClogged(service)) {
		err = ErrFull
	}
	switch {
	case err == nil:
		i := slices.IndexFunc(s.conns, func(c Conn) bool { return c.peer == nil })
		*s.conns[i].state = connState{id: f.conn, owed: narrowSize, credit: uint32(f.number), session: uint8(p.index + 1), service: service}
		s.conns[i].join(p)
	case errors.Is(err, ErrNotYet) || p.stream.Room() < turnRoom:
		return false
	default:
		frame{kind: closeFrame, conn: f.conn, number: uint64(slices.Index(endings, err))}.write(p.stream)
	}
	return true
}

// isClogged reports whether a service has so many connections that only wait for it to read, that it must leave the rest to the others.
func (s *Server) isClogged(service uint8) bool {
	var left int
	for i := range s.conns {
		if state := s.conns[i].state; state.left && state.service == service {
			left++
		}
	}
	return left >= len(s.conns)-len(s.conns)/8
}

// Step serves the connections that are ready, and sends what is due. The desktop has run for elapsed since the last.
func (s *Server) Step(now clock.Time, elapsed time.Duration) {
	s.now = now
	s.showLabels(now)
	for _, p := range s.peers {
		if p == nil {
			continue
		}
		if p.id == 0 {
			s.release(p)
			continue
		}
		if p.silent += elapsed; p.silent >= Timeout {
			s.drop(p)
			continue
		}
		if p.watched && min(p.silent, now.Sub(p.probed)) >= probeEvery {
			p.probed = now
			p.stream.Ping()
		}
		p.watched = false
		h := header{carry, p.id, p.serial, s.cfg.Boot, s.cfg.Epoch}
		for again := true; again; again = p.mayServe() {
			for p.mayServe() {
				p.serveNext()
			}
			h.flush(now, p.stream, s.outgoing[:], func(packet []byte) { s.cfg.Send(p.route[:p.routeSize], packet) })
		}
	}
}

func (p *peer) serveNext() {
	c := p.ready[0]
	p.ready, c.queued = p.ready[1:], false
	c.serve()
}

// mayServe leaves a turn's room for Conns, so that a service that writes by the clock is not starved by one that never stops.
func (p *peer) mayServe() bool {
	return len(p.ready) > 0 && p.stream.Unsent() < lowWater && p.stream.Room() >= 2*turnRoom
}

// Conns yields a service's connections, each for one turn. The next Step sends what they write.
func (s *Server) Conns(service uint8) iter.Seq[*Conn] {
	return func(yield func(*Conn) bool) {
		for i, left := 0, s.open; left > 0; i++ {
			c := &s.conns[i]
			if c.peer == nil {
				continue
			}
			if left--; c.state.service != service || c.state.closed {
				continue
			}
			c.begin(c.peer.stream.Unsent() < lowWater+2*turnRoom && c.peer.stream.Room() >= turnRoom)
			more := yield(c)
			if c.end(); !more {
				return
			}
		}
	}
}

// Deadline returns when Step may next have something to send, if no packet arrives before.
func (s *Server) Deadline() clock.Time {
	deadline := stream.Never
	for _, p := range s.peers {
		if p != nil && p.id != 0 {
			deadline = min(deadline, p.stream.Deadline())
		}
	}
	return deadline
}
