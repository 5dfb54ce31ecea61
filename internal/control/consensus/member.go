// Package consensus is one node's part in its site's Raft group: the log, elections and
// the node's lease. Three nodes vote, and the others follow as learners.
//
// The lease (L1) is a Raft read barrier. If a majority confirmed the leader after the node
// asked, and the node has applied all that was then committed, no revocation that it has not
// seen was committed before it asked. One barrier serves all the node's desktops.
package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

const (
	// Lease is how long a node may run its desktops, counted from when it asked.
	Lease = 2 * time.Second

	// Renewal is how often it asks.
	Renewal = 250 * time.Millisecond

	tick = 50 * time.Millisecond

	// A voter that has not heard from its leader for the patience stands for election
	// within the spread. Raft's own timer is not used, because it cannot be seeded.
	patience = 400 * time.Millisecond
	spread   = 200 * time.Millisecond

	// A leader steps down once a majority has been silent for between one and two times this many ticks.
	quorumTicks = 7

	snapshotEvery = 2048    // entries, by default
	snapshotBytes = 2 << 20 // of entries, which a census carries too
	keptPart      = 8       // of those entries stay behind a snapshot, for slow followers
)

// A Machine is what the log's entries are applied to.
type Machine interface {
	Apply(index, term uint64, entry []byte) error
	Snapshot() (encode func() []byte) // which is called off the loop
	Restore(snapshot []byte) error

	// Versions returns the version of the rules by which entries are now applied, and the newest that this daemon has.
	Versions() (present, newest int)
	Ancestry() lineage.Log
}

// Site is who may be in the group.
type Site struct {
	Nodes []cluster.Node // every node that the site has ever had, sorted

	// Founders are the group at the start of its log, and must be the same at every node. The first three vote.
	// Until there are any, the member neither speaks nor listens.
	Founders []cluster.Node
}

// Config says what a Member works with.
type Config struct {
	Self cluster.Node
	Site
	Loop    loop.Loop
	Rand    *rand.Rand
	Log     *slog.Logger
	Send    func(to cluster.Node, msg any)
	FS      vfs.FS
	Path    string
	Machine Machine
	Scratch func() Machine // returns an unused one

	// Cluster tells the file from that of another cluster whose nodes have the same names.
	Cluster string

	// SnapshotEvery is the number of entries between snapshots, or zero for the default.
	SnapshotEvery uint64

	// Intact means that the file is known to hold all that this node has ever acknowledged (X2).
	Intact bool

	// Restored means that the file has been put back, or copied, since the node last joined its site.
	Restored bool

	// Served means that the node has had a log before, so that it must not found a new one (L4).
	Served bool

	// MarkPath, on MarkFS, is in memory and outlives the daemon. A file that is behind it is not intact after all.
	MarkFS   vfs.FS
	MarkPath string

	// DiskWorks is asked if the file cannot be read, which is taken for damage only if others can. It blocks.
	DiskWorks func() bool

	// Admitted is called once, when the file is fit to be trusted.
	Admitted func()

	// Leased is called when the machine is as new as the log was a Lease before until.
	Leased func(until clock.Time)

	// Elected is called when a new leader is known.
	Elected func()

	// Failed is called when the member cannot go on.
	Failed func(error)
}

// Raft carries one message of the Raft library.
type Raft struct {
	Data []byte

	// Unbacked marks a barrier's answer from a leader that has started along with most voters, and has yet to join.
	Unbacked bool `cbor:",omitempty"`

	// Unleased marks a message from a restarted daemon that has yet to get its first lease. It may have no Data.
	Unleased bool `cbor:",omitempty"`
}

// A Member is a node's part in the group. Its methods are called on its loop.
type Member struct {
	cfg    Config
	id     uint64
	nonce  uint64 // tells answers to this daemon from answers to an earlier one
	names  map[uint64]cluster.Node
	log    *storage
	census *census       // until admitted
	raft   *raft.RawNode // once admitted
	ticker *loop.Alarm
	alike  bool // see Alike

	unbacked uint64         // see Unbacked
	restored []cluster.Node // see Restored
	forcing  bool           // its log is one that it has forced, and has yet to store

	answering map[cluster.Node]clock.Time // until when the last answer to each node's census may be on its way
	retired   map[asker]retirement
	behind    map[cluster.Node]bool // voters that have lacked a committed entry since the last lease
	akin      clock.Time            // until when the leader's last word on its history holds

	notes  map[cluster.Node]note // of other voters
	holder cluster.Node          // of the last daemon's note, until this member is admitted
	leave  *leave                // once it stops

	conf       *pb.ConfState
	applied    uint64
	lead       uint64
	leader     atomic.Pointer[cluster.Node] // its name
	heard      clock.Time                   // from the leader
	campaign   clock.Time
	handOverAt clock.Time // not before
	ticked     clock.Time
	asked      clock.Time
	leased     clock.Time
	rivalry    rivalry
	doubles    doubles
	replayed   replayed
	barriers   []raft.ReadState // confirmed, and waiting for their entries
	handling   bool
	beating    bool // Raft's clock has just ticked

	unsaved  int    // bytes applied since the last snapshot began
	changed  uint64 // the index at which conf or the machine's version last did
	encoding bool
}

// Open reads the member's file. It blocks, so it is called before the loop runs anything else.
func Open(cfg Config) (*Member, error) {
	cfg.SnapshotEvery = cmp.Or(cfg.SnapshotEvery, snapshotEvery)
	m := &Member{cfg: cfg, id: raftID(cfg.Self), nonce: cfg.Rand.Uint64(), names: map[uint64]cluster.Node{}, answering: map[cluster.Node]clock.Time{}}
	m.behind, m.notes, m.retired = map[cluster.Node]bool{}, map[cluster.Node]note{}, map[asker]retirement{}
	if m.holder = m.readHolder(); cfg.Restored {
		m.noteRestored(cfg.Self)
	}
	m.learn(cfg.Site)
	log, found, err := openStorage(cfg)
	if err != nil {
		return nil, err
	}
	m.log, m.cfg.Intact = log, !log.wentBack() && cfg.Intact && found
	m.ticker = loop.NewAlarm(cfg.Loop, m.tick)
	return m, nil
}

// firstLog returns the log of a new site.
func (s Site) firstLog() *logImage {
	first := &pb.ConfState{}
	for i, node := range s.Founders {
		if i < voters {
			first.Voters = append(first.Voters, raftID(node))
		} else {
			first.Learners = append(first.Learners, raftID(node))
		}
	}
	return newLog(1, 1, first, nil)
}

func (m *Member) learn(s Site) {
	m.cfg.Site = s
	for _, node := range s.Nodes {
		m.names[raftID(node)] = node
	}
	m.setLead(m.lead) // whose name may be new
}

// SetSite tells a member that has started of a change to its site. The leader's Rebalance brings new nodes in.
func (m *Member) SetSite(s Site) {
	forming := m.forming()
	if m.learn(s); forming && !m.forming() {
		if len(m.log.export().voters()) == 0 {
			m.log.load(s.firstLog())
		}
		m.Start()
	}
}

func (m *Member) forming() bool { return len(m.cfg.Founders) == 0 }

func raftID(node cluster.Node) uint64 {
	h := fnv.New64a()
	h.Write([]byte(node))
	return h.Sum64() >> 1 // Raft reserves the highest values
}

// Start joins the group: at once if the file is intact, and otherwise after a census.
func (m *Member) Start() {
	if m.forming() {
		return
	}
	if m.cfg.Intact && m.holder == "" {
		m.resume()
	} else {
		m.census = &census{answers: map[cluster.Node]*Standing{}}
	}
	m.tick()
}

// Close closes the file, once the loop has stopped.
func (m *Member) Close() error { return cmp.Or(m.log.close(), m.log.mark.Close()) }

// admit makes the given log this member's, and starts Raft on it.
func (m *Member) admit(log *logImage) {
	m.census, m.raft = nil, nil
	m.log.replace(log, func() { m.run(log) })
}

// resume starts Raft on an intact file without waiting for the disk. Every vote and acknowledgement waits for the file to be written again.
func (m *Member) resume() {
	log := m.log.export()
	m.log.replace(log, func() {})
	m.run(log)
}

func (m *Member) run(log *logImage) {
	if m.holder != "" {
		m.holder, _ = "", m.cfg.MarkFS.Remove(m.holderPath()) // if it stays, the next daemon asks again
	}
	m.restore(log.snapshot)
	node, err := raft.NewRawNode(&raft.Config{
		ID: m.id, Storage: m.log.memory, Applied: m.applied, AsyncStorageWrites: true,
		HeartbeatTick: 2, ElectionTick: quorumTicks, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		// A follower whose disk fails acknowledges nothing, and needs every entry for its lease. So only compaction bounds what is sent.
		MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: math.MaxInt, MaxCommittedSizePerReady: 1 << 20, MaxUncommittedEntriesSize: 64 << 20,
		Logger: quiet{},
	})
	if err != nil {
		m.cfg.Failed(fmt.Errorf("start Raft: %w", err))
		return
	}
	m.raft, m.barriers, m.forcing = node, nil, false
	m.setLead(raft.None)
	m.postponeElection()
	m.cfg.Admitted()
	m.handleReady()
	m.announce()
}

// Leader returns the node that leads, as far as this one knows. Any goroutine may call it.
func (m *Member) Leader() cluster.Node { return *m.leader.Load() }

func (m *Member) setLead(id uint64) {
	m.lead = id
	m.leader.Store(new(m.names[id]))
}

// Leading returns the term in which this member leads, if it does.
func (m *Member) Leading() (term uint64, ok bool) {
	if m.raft == nil || m.lead != m.id {
		return 0, false
	}
	return m.raft.BasicStatus().GetTerm(), true
}

// Votes reports whether the node is a voter.
func (m *Member) Votes(node cluster.Node) bool {
	return slices.Contains(m.conf.GetVoters(), raftID(node))
}

// DiskError returns why the file cannot be written at present. The member then follows the log but does not acknowledge it.
func (m *Member) DiskError() error { return m.log.err }

// Submit offers an entry to the log. It may be lost.
func (m *Member) Submit(entry []byte) {
	if m.raft != nil {
		_ = m.raft.Propose(entry) // refused while there is no leader
		m.handleReady()
	}
}

// Receive takes one of this package's messages from a node of the site.
func (m *Member) Receive(from cluster.Node, msg any) {
	if _, ticket := msg.(Ticket); m.forming() || m.leave != nil && !ticket {
		return
	}
	switch msg := msg.(type) {
	case Raft:
		m.step(from, msg)
		m.hurry(msg)
	case Census:
		m.retire(from, msg)
		m.answer(from, msg)
		m.askBack(from)
	case Standing:
		if m.noteDouble(msg); msg.Brief != nil {
			m.compareHistories(&msg)
		} else {
			m.compareWith(from, &msg)
			m.count(from, &msg)
		}
	case Reset:
		m.reset(from, msg)
	case Leaving:
		m.hold(from, msg)
	case Ticket:
		m.ticketCame(from, msg)
	}
}

func (m *Member) step(from cluster.Node, raw Raft) {
	msg := new(pb.Message)
	if m.raft == nil || proto.Unmarshal(raw.Data, msg) != nil || msg.GetFrom() != raftID(from) || m.shuns(from, msg.GetTerm()) {
		return
	}
	if m.wouldMislead(msg) || m.overtaken(from, msg) {
		return
	}
	if contradicts(msg, m.log.memory) {
		if hard := m.log.hard(); forkOf(hard.GetTerm()) != 0 && !used(hard) { // the leader has another fork's log, and has taken only its term from this one
			m.giveWay()
			return
		}
		m.raft = nil
		m.cfg.Failed(ErrAhead)
		return
	}
	if m.forgot(msg) {
		if m.cfg.Intact && msg.GetTerm() >= m.raft.BasicStatus().GetTerm() {
			m.catchUp()
			return
		}
		msg.Commit = nil // the leader remembers an acknowledgement from before this node lost its disk
	}
	if msg.GetType() == pb.MsgVote && m.votedFor(msg) || msg.GetType() == pb.MsgReadIndex && m.answersTooSoon() {
		return
	}
	if msg.GetType() == pb.MsgApp {
		skipCommitted(msg, m.raft.BasicStatus().GetCommit())
	}
	if msg.GetType() == pb.MsgPreVote && msg.GetFrom() == m.lead { // it has stepped down, so there is nothing to wait for
		_ = m.raft.ForgetLeader()
		m.campaign = m.cfg.Loop.Now().Add(m.turnAfter(msg.GetFrom()))
	}
	_ = m.raft.Step(msg) // refused if from a node that has been removed
	m.handleReady()
	if msg.GetFrom() == m.lead {
		m.postponeElection()
	}
}

// skipCommitted makes an append start at the commit index, since Raft ignores all of one that starts below it.
// A leader goes on starting there for as long as this node's disk holds back its acknowledgements.
func skipCommitted(msg *pb.Message, commit uint64) {
	if first := msg.GetIndex(); first < commit && commit-first < uint64(len(msg.Entries)) {
		last := msg.Entries[commit-first-1]
		msg.Index, msg.LogTerm, msg.Entries = last.Index, last.Term, msg.Entries[commit-first:]
	}
}

// votedFor reports whether a request for a vote has been granted before. Raft would grant it again, but a candidate asks
// twice only if it restarted before its term reached its disk. It may have led that term, and must not write a second log in it.
func (m *Member) votedFor(request *pb.Message) bool {
	status := m.raft.BasicStatus()
	return status.GetTerm() == request.GetTerm() && status.GetVote() == request.GetFrom()
}

// Renew asks for a lease from now, without waiting for the next renewal.
func (m *Member) Renew() {
	if m.raft == nil || m.answersTooSoon() {
		return
	}
	m.asked = m.cfg.Loop.Now()
	m.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.nonce), uint64(m.asked)))
	m.handleReady()
}

// answersTooSoon reports whether Raft would confirm a barrier below what is committed. A leader knows that index only once it has
// committed in its own term. Raft waits for that, unless the leader is the only voter.
func (m *Member) answersTooSoon() bool {
	if m.lead != m.id || len(m.conf.GetVoters()) > 1 {
		return false
	}
	status := m.raft.BasicStatus()
	term, _ := m.log.memory.Term(status.GetCommit())
	return term != status.GetTerm()
}

func (m *Member) tick() {
	m.ticker.In(loop.UntilPoll(m.cfg.Loop, tick))
	now := m.cfg.Loop.Now()
	m.discountAbsence(now)
	m.takeCensus(now)
	if m.raft == nil {
		return
	}
	m.log.mendMark(now)
	m.askLeader()
	if overdue := m.leased.Sub(now) < Lease-2*Renewal; overdue || now.Sub(m.asked) >= Renewal-tick/10 { // a tick may come that much early
		m.Renew()
	}
	switch {
	case m.lead == m.id:
		m.raft.Tick()
		if m.postponeElection(); m.raft.BasicStatus().Lead == raft.None {
			_ = m.raft.Campaign() // a leader that can speak but not hear tells its followers so
		}
	case now >= m.campaign && m.Votes(m.cfg.Self):
		_ = m.raft.Campaign()
		m.campaignAfter(spread)
	case now.Sub(m.heard) >= patience-tick:
		_ = m.raft.ForgetLeader()
	}
	m.beating = true
	m.handleReady()
	m.beating = false
}

// quiet keeps Raft's logger for panics only. The member logs what an operator needs itself.
type quiet struct{}

func (quiet) Debug(...any)              {}
func (quiet) Debugf(string, ...any)     {}
func (quiet) Info(...any)               {}
func (quiet) Infof(string, ...any)      {}
func (quiet) Warning(...any)            {}
func (quiet) Warningf(string, ...any)   {}
func (quiet) Error(...any)              {}
func (quiet) Errorf(string, ...any)     {}
func (quiet) Fatal(v ...any)            { panic(fmt.Sprint(v...)) }
func (quiet) Fatalf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
func (quiet) Panic(v ...any)            { panic(fmt.Sprint(v...)) }
func (quiet) Panicf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
