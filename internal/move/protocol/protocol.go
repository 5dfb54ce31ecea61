// Package protocol defines what the sender and the receiver of a desktop say to each other.
package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

// Service names the streams that carry transfers.
const Service = "precopy"

// MaxBranches is the most that one Describe may ask for.
const MaxBranches = 4096

// The frames that a sender writes. A stream carries one session after another, each from hello to bye.
type (
	// Hello asks for a copy to be kept. It is answered with welcome, redirect or refusal.
	Hello struct {
		Session  uint64
		Sighting ledger.Sighting
		Spec     ledger.Spec
		Stopped  bool
		On       cluster.Node // the node that the move names, if any
		Worth    float64
		Size     int64 // about how much disk a new copy takes
		Load     bool  // as in step
		Pairs    bool  `cbor:",omitempty"` // as in handoff.Prepare
		Choosy   bool  `cbor:",omitempty"` // a drain has yet to try other sites, so one with a node down is passed over
		Ahead    bool  `cbor:",omitempty"` // it is for a move that nobody has asked for
		DiskOnly bool  `cbor:",omitempty"` // it is for an off-site copy, and only for a receiver of protocol version 6

		// Accelerator is that of a virtual machine that is running. A receiver of protocol version 5 goes by its own setting.
		Accelerator guest.Accelerator `cbor:",omitempty"`

		// Save is the root of the memory of a desktop that is Stopped only since it is asleep. Its Accelerator is then given too.
		Save page.Hash `cbor:",omitzero"`

		// Sample comes with a move inside a site, whose receiver may then start from its own copy of the memory.
		Sample Sample `cbor:",omitempty"`

		Standbys []cluster.Site `cbor:",omitempty"` // as in the History of handoff.Prepare
		Keepers  []cluster.Node `cbor:",omitempty"` // that last kept the desktop's copies at other sites, for its next host to try first
	}

	// Peek asks what a hello would find, and changes nothing. It is answered with peekReply, redirect or refusal. No step may follow.
	Peek struct{ Hello Hello }

	// Describe asks for the children of some branches of a volume's tree. It comes before any step.
	Describe struct {
		Volume   Volume
		Branches []hashtree.Branch
		Hints    []byte `cbor:",omitempty"` // for hashtree.Abridge; a receiver of version 5 ignores them
	}

	// A Step changes the copy. Steps count from 1, take effect in order, and are answered with applied.
	Step struct {
		Seq     uint64
		Batches []Batch `cbor:",omitempty"`

		// Load asks for the memory to be put into a held process. That is answered with loaded.
		Load bool `cbor:",omitempty"`

		// Urgent says that a pause is near, or has begun.
		Urgent bool `cbor:",omitempty"`

		// Hush asks the receiver to hold its bulk work back for a moment, since the pause is next.
		Hush bool `cbor:",omitempty"`

		// Seal makes this an attempt's last delta.
		Seal *Seal `cbor:",omitempty"`

		// Checkpoint says that the disk is now one that the desktop had, so that the standby should keep it.
		Checkpoint *ledger.Checkpoint `cbor:",omitempty"`

		// Durable has the answer wait until the keeper has synced that. A receiver of protocol version 5 does not wait.
		Durable bool `cbor:",omitempty"`
	}

	// Bye ends a session. It is answered with Farewell.
	Bye struct{}
)

// A Batch is pages, as package codec encodes them.
type Batch struct {
	Volume Volume
	Data   wire.Bulk
}

// Frame encodes the step in a buffer from page.Borrow.
func (st Step) Frame() []byte {
	pages := 1
	for _, b := range st.Batches {
		pages += page.Count(int64(len(b.Data)))
	}
	return Frames.FrameIn(page.Borrow(pages), st)
}

// A LayerID is the start of a layer's hash.
type LayerID uint64

// A Seal names the attempt that a step ends, and carries the source's checksums.
type Seal struct {
	Epoch  cluster.Epoch
	Report ledger.Report
}

// Express carries a step in datagrams with parity. The stream repeats its number, and all of it unless it came in time.
type Express struct {
	Desktop string
	Session uint64
	Step    Step
}

// The frames that a receiver writes.
type (
	// Welcome opens a session, and gives the roots of what the receiver holds.
	Welcome struct {
		Replicas []cluster.Node
		Roots    [Volumes]page.Hash

		// Dense says that the receiver can decode that level of the codec, and has a core to spare for it.
		Dense bool `cbor:",omitempty"`

		// Ahead repeats the hello's. A receiver of protocol version 5 does not, and is sent no such move.
		Ahead bool `cbor:",omitempty"`

		// Saves says that the receiver has understood the hello's Save, which one of protocol version 5 would lose.
		Saves bool `cbor:",omitempty"`

		// Bare says that the standby has neither blocks nor a checkpoint.
		Bare bool `cbor:",omitempty"`
	}

	// PeekReply says what a Hello would find.
	PeekReply struct {
		Roots [Volumes]page.Hash
		Rate  int64       // that the receiver's uplink leaves for flows
		Lacks []page.Hash // layers that its site would have to fetch
		Wait  string      // what would hold a move up
	}

	// Offer lists the published layers that batches may refer to, in place of the last list. It comes before a welcome or
	// a peek's reply, and at any time after. A layer that it drops can still be read. It is new in protocol version 6.
	Offer struct{ Layers []LayerID }

	// Working says that an answer will take longer, as while a layer is fetched or cores are short.
	Working struct{}

	// Redirect ends the session.
	Redirect struct{ Node cluster.Node }

	// Refusal ends the stream. Unless it is final, trying again may help.
	Refusal struct { //nolint:errname // it is a frame first
		Reason string
		Final  bool
		Held   bool `cbor:",omitempty"` // by an operator, so a move waits however long it takes
		Short  bool `cbor:",omitempty"` // with Held: not by an operator, but for want of a third replica

		// Copying, with Held, means that the site is copying the layers among its nodes, so that another site would be no quicker.
		Copying bool `cbor:",omitempty"`

		// Keeps, with Final, means that the site's standby stays as it is.
		Keeps bool `cbor:",omitempty"`
	}

	// Described answers Describe.
	Described struct {
		Children wire.Hashes
		Matched  []byte `cbor:",omitempty"` // says which of them are left out
	}

	// Applied says that all steps up to Seq have taken effect.
	Applied struct{ Seq uint64 }

	// Loaded says that the memory is in a held process, or that a sleeper's is saved on two nodes.
	Loaded struct{}

	// Missed says that a later step has come in datagrams, and this one has not.
	Missed struct{ Seq uint64 }

	// Farewell answers bye.
	Farewell struct{}
)

// Check says what is wrong with a hello, given what the receiver's ledger holds under its name.
func (h Hello) Check(known ledger.Spec, local bool) error {
	spec := h.Spec
	same := known.ID == spec.ID && known.MemoryBytes > 0
	switch {
	case min(spec.MemoryBytes, spec.DiskBytes) <= 0 || max(spec.MemoryBytes, spec.DiskBytes) > hashtree.MaxPages*page.Size:
		return fmt.Errorf("no desktop has %d bytes of memory and %d of disk", spec.MemoryBytes, spec.DiskBytes)
	case !(h.Worth >= 0 && h.Worth <= ledger.Coming):
		return fmt.Errorf("no standby is worth %v", h.Worth)
	case h.DiskOnly && (local || !h.Stopped):
		return errors.New("an off-site copy is at another site, and has no memory")
	case h.Save != page.Absent && (h.DiskOnly || !h.Stopped):
		return errors.New("only a desktop that is asleep has saved memory")
	case local && (!same || !known.Equal(spec)):
		return errors.New("the desktop is not the one that this site knows by its name")
	}
	return errors.Join(cluster.CheckName(h.Sighting.Name), cluster.CheckName(spec.ID)) // they name its folders
}

// Keep returns the command that gives the copy a place at the receiver's site.
func (h Hello) Keep() ledger.Keep {
	return ledger.Keep{Sighting: h.Sighting, Spec: h.Spec, On: h.On, Worth: h.Worth, Bytes: h.Size, DiskOnly: h.DiskOnly}
}

func (r Refusal) Error() string { return r.Reason }

// Refuse returns a final refusal.
func Refuse(format string, args ...any) Refusal {
	return Refusal{Reason: fmt.Sprintf(format, args...), Final: true}
}

// Frames encodes and decodes the frames of both directions.
var Frames = wire.NewUnion(map[byte]any{
	1: Hello{}, 2: Describe{}, 3: Step{}, 4: Bye{}, 5: Peek{},
	20: Welcome{}, 21: Redirect{}, 22: Refusal{}, 23: Described{}, 24: Applied{}, 25: Loaded{}, 26: Farewell{}, 27: Working{},
	28: Missed{}, 29: PeekReply{}, 30: Offer{},
})

// Unexpected returns err, or else an error for a frame that should not have come.
func Unexpected(frame any, err error) error {
	if err == nil {
		err = fmt.Errorf("unexpected %T", frame)
	}
	return err
}

// SilentAtMost is how long a receiver may owe an answer without a word.
const SilentAtMost = 6 * time.Second

// HostFirst lists the nodes that hold a desktop's replicas, as a welcome and a report give them.
func HostFirst(host cluster.Node, record *ledger.Desktop) []cluster.Node {
	return append([]cluster.Node{host}, slices.DeleteFunc(ledger.NodesOf(record.Replicas), func(n cluster.Node) bool { return n == host })...)
}
