package wan

import (
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// A message is given up when it has gone this long without a new shard,
	assemblyTimeout = 2 * time.Second
	// or when it is the stalest and the unfinished messages need more memory than this.
	assemblyBytes = 64 << 20
)

// A reassembler turns shards into messages. It belongs to one goroutine.
type reassembler struct {
	pending map[assemblyKey]*assembly
	bytes   int // the sum of the pending messages' costs
}

type assemblyKey struct {
	sender  cluster.Tag
	message messageID
}

// add takes an authentic shard, and returns its message if the shard completes it. A message
// passes the sender's filter only with its first shard, so once finished or given up it stays so.
func (r *reassembler) add(h header, body []byte, replays *replayFilter, now time.Time) (message []byte, done bool, err error) {
	l, shard, err := parseShard(body, h.shard)
	if err != nil {
		return nil, false, err
	}
	key := assemblyKey{h.sender, h.message}
	a := r.pending[key]
	if a == nil {
		if !replays.admit(h.message) {
			return nil, false, nil
		}
		a = r.start(key, l)
	}
	if a.layout != l {
		return nil, false, errors.New("the shards of one message disagree about its layout")
	}
	if err := a.add(int(h.shard), shard, now); err != nil || a.unfinished > 0 {
		return nil, false, err
	}
	r.remove(key)
	return a.buffer[:l.size], true, nil
}

func (r *reassembler) start(key assemblyKey, l layout) *assembly {
	for r.bytes+assemblyCost(l) > assemblyBytes {
		r.remove(r.stalest())
	}
	a := newAssembly(l)
	r.pending[key] = a
	r.bytes += assemblyCost(l)
	return a
}

func (r *reassembler) stalest() (key assemblyKey) {
	var stalest *assembly
	for k, a := range r.pending {
		if stalest == nil || a.touched.Before(stalest.touched) {
			key, stalest = k, a
		}
	}
	return key
}

func (r *reassembler) expire(now time.Time) {
	for key, a := range r.pending {
		if now.Sub(a.touched) >= assemblyTimeout {
			r.remove(key)
		}
	}
}

func (r *reassembler) remove(key assemblyKey) {
	r.bytes -= assemblyCost(r.pending[key].layout)
	delete(r.pending, key)
}

// assemblyCost is the most memory that a message can take. Its constant also bounds the number of messages.
func assemblyCost(l layout) int {
	const sliceHeader, constant = 24, 16 << 10
	return l.shards()*(l.shardSize+sliceHeader) + constant
}

// An assembly is one unfinished message.
type assembly struct {
	layout
	buffer     []byte     // the data shards, in place
	rows       [][][]byte // by group; a missing row is empty, and a missing data row has its place in buffer as capacity
	held       []int      // rows of each group, up to data
	unfinished int        // groups
	touched    time.Time
}

func newAssembly(l layout) *assembly {
	a := &assembly{
		layout:     l,
		buffer:     make([]byte, l.dataShards()*l.shardSize),
		rows:       make([][][]byte, l.groups),
		held:       make([]int, l.groups),
		unfinished: l.groups,
	}
	for group := range a.rows {
		a.rows[group] = make([][]byte, l.data+l.parity)
		for row := range l.data {
			at := (row*l.groups + group) * l.shardSize
			a.rows[group][row] = a.buffer[at : at : at+l.shardSize]
		}
	}
	return a
}

// add copies a shard in, and rebuilds its group as soon as it can.
func (a *assembly) add(index int, shard []byte, now time.Time) error {
	group, row := index%a.groups, index/a.groups
	rows := a.rows[group]
	if a.held[group] == a.data || len(rows[row]) > 0 {
		return nil
	}
	rows[row] = append(rows[row], shard...)
	a.touched = now
	if a.held[group]++; a.held[group] < a.data {
		return nil
	}
	if slices.ContainsFunc(rows[:a.data], func(row []byte) bool { return len(row) == 0 }) {
		code, err := a.code()
		if err != nil {
			return err
		}
		if err := code.ReconstructData(rows); err != nil {
			return err
		}
	}
	a.unfinished--
	return nil
}
