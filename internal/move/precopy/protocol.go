package precopy

import (
	"errors"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	service     = "precopy"
	maxBranches = 4096 // in one describe
)

// The frames that a sender writes. A stream carries one session after another, each from hello to bye.
type (
	// hello asks for a copy to be kept. It is answered with welcome, redirect or refusal.
	hello struct {
		Session  uint64
		Sighting ledger.Sighting
		Spec     ledger.Spec
		Stopped  bool
		On       cluster.Node // the node that the move names, if any
		Worth    float64
		Size     int64 // about how much disk a new copy takes
		Load     bool  // as in step
	}

	// peek asks what a hello would find, and changes nothing. It is answered with peekReply, redirect or refusal. No step may follow.
	peek struct{ Hello hello }

	// describe asks for the children of some branches of a volume's tree. It comes before any step.
	describe struct {
		Volume   volume
		Branches []hashtree.Branch
	}

	// A step changes the copy. Steps count from 1, take effect in order, and are answered with applied.
	step struct {
		Seq     uint64
		Batches []batch `cbor:",omitempty"`

		// Load asks for the memory to be put into a held process. That is answered with loaded.
		Load bool `cbor:",omitempty"`

		// Urgent says that a pause is near, or has begun.
		Urgent bool `cbor:",omitempty"`

		// Seal makes this an attempt's last delta.
		Seal *seal `cbor:",omitempty"`
	}

	bye struct{}
)

// A batch is pages, as package codec encodes them.
type batch struct {
	Volume volume
	Data   []byte
}

type seal struct {
	Epoch  cluster.Epoch
	Report ledger.Report
}

// express carries a step in datagrams with parity. The stream repeats its number, and all of it unless it came in time.
type express struct {
	Desktop string
	Session uint64
	Step    step
}

// The frames that a receiver writes.
type (
	welcome struct {
		Replicas []cluster.Node
		Roots    [volumes]page.Hash
	}

	peekReply struct {
		Roots [volumes]page.Hash
		Rate  int64       // that the receiver's uplink leaves for flows
		Lacks []page.Hash // layers that its site would have to fetch
		Wait  string      // what would hold a move up
	}

	// working says that the welcome will take longer, as it does while a layer is fetched.
	working struct{}

	// redirect ends the session.
	redirect struct{ Node cluster.Node }

	// refusal ends the stream. Unless it is final, trying again may help.
	refusal struct {
		Reason string
		Final  bool
		Held   bool `cbor:",omitempty"` // by an operator, so a move waits however long it takes
	}

	described struct{ Children []page.Hash }
	applied   struct{ Seq uint64 }
	loaded    struct{}

	// missed says that a later step has come in datagrams, and this one has not.
	missed struct{ Seq uint64 }

	// farewell answers bye.
	farewell struct{}
)

// check says what is wrong with a hello, given what the receiver's ledger holds under its name.
func (h hello) check(known ledger.Spec, local bool) error {
	spec := h.Spec
	same := known.ID == spec.ID && known.MemoryBytes > 0
	switch {
	case min(spec.MemoryBytes, spec.DiskBytes) <= 0 || max(spec.MemoryBytes, spec.DiskBytes) > hashtree.MaxPages*page.Size:
		return fmt.Errorf("no desktop has %d bytes of memory and %d of disk", spec.MemoryBytes, spec.DiskBytes)
	case !(h.Worth >= 0 && h.Worth <= ledger.Coming):
		return fmt.Errorf("no standby is worth %v", h.Worth)
	case local && !same, same && (known.MemoryBytes != spec.MemoryBytes || known.DiskBytes != spec.DiskBytes):
		return errors.New("the desktop is not the one that this site knows by its name")
	}
	return errors.Join(cluster.CheckName(h.Sighting.Name), cluster.CheckName(spec.ID)) // they name its folders
}

func (h hello) keep() ledger.Keep {
	return ledger.Keep{Sighting: h.Sighting, Spec: h.Spec, On: h.On, Worth: h.Worth, Bytes: h.Size}
}

func (r refusal) Error() string { return r.Reason }

func refuse(format string, args ...any) refusal {
	return refusal{Reason: fmt.Sprintf(format, args...), Final: true}
}

var frames = wire.NewUnion(map[byte]any{
	1: hello{}, 2: describe{}, 3: step{}, 4: bye{}, 5: peek{},
	20: welcome{}, 21: redirect{}, 22: refusal{}, 23: described{}, 24: applied{}, 25: loaded{}, 26: farewell{}, 27: working{},
	28: missed{}, 29: peekReply{},
})

func unexpected(frame any, err error) error {
	if err == nil {
		err = fmt.Errorf("unexpected %T", frame)
	}
	return err
}
