package ledger

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A restore within one epoch leaves no trace in any sighting. So a review also compares each disk with its standbys' checkpoints,
// and a desktop that is behind one is stopped until an operator has chosen between them (N8).

// A Level is how far a copy of a desktop's disk had come.
type Level struct {
	Position store.Position `cbor:",omitzero"`
	Rewound  cluster.Epoch  `cbor:",omitempty"`
}

// Level returns the checkpoint's.
func (c Checkpoint) Level() Level { return Level{c.Disk.At, c.Rewound} }

// A Checkpointed is what a standby's ledger knows of its checkpoint. As a command it is the keeper's word.
type Checkpointed struct {
	Name, ID string
	Site     cluster.Site
	Level    Level
	At       time.Time
}

func (Checkpointed) needs() int { return Version5 }

// IsNews reports whether the command would change anything that matters. A disk that rests makes no entries.
func (c Checkpointed) IsNews(s *State) bool {
	d := s.Desktop(c.Name)
	return s.Version >= Version5 && d.Presence == Away && d.Spec.ID == c.ID && d.Checkpointed.Level != c.Level
}

func (c Checkpointed) apply(t *txn) error {
	if !c.IsNews(t.State) {
		return nil
	}
	return t.edit(c.Name, func(d *Desktop) error {
		d.Checkpointed = c
		return nil
	})
}

// Checkpoints returns those of this site's standbys of the desktops in a roll.
func (s *State) Checkpoints(roll []Sighting) (kept []Checkpointed) {
	for _, seen := range roll {
		if d := s.Desktop(seen.Name); d.Presence == Away && len(d.Replicas) > 0 && d.Checkpointed.ID == seen.ID {
			kept = append(kept, d.Checkpointed)
		}
	}
	return kept
}

// Challenges reports whether another site's checkpoint may be later than a held resident's disk, and than any that the review has found.
func (s *State) Challenges(c Checkpointed) bool {
	d := s.Desktop(c.Name)
	later := c.Level.Position.Compare(d.Later.Level.Position) > 0 && c.Level.Position.Compare(d.Resumed.Position) > 0 && c.Level.Rewound >= d.Resumed.Rewound
	return s.Version >= Version5 && d.Held && d.InUse() && d.Spec.ID == c.ID && later
}

func (t *txn) weighCheckpoints(kept []Checkpointed) {
	for _, c := range kept {
		if t.Challenges(c) {
			_ = t.edit(c.Name, func(d *Desktop) error {
				d.Later = c
				return nil
			})
		}
	}
}

// noteResumed follows the first failover since a desktop was held, unless an operator has already accepted what that loses.
func (t *txn) noteResumed(d *Desktop, from store.Position) {
	switch {
	case t.Version < Version5 || d.Resumed.Position != store.Position{}:
	case d.HasLeave():
		if d.Later = (Checkpointed{}); d.Held { // nor does a checkpoint count that the review has yet to find
			d.Resumed.Position = startOf(math.MaxInt64)
		}
	case d.Held || d.Later.ID != "":
		d.Resumed.Position = d.Reached(from)
	}
}

// compareDisk follows a record from one version to the next. The checkpoint and the disk may be found in either order, and the review may end in between.
func (t *txn) compareDisk(old, d *Desktop) {
	if t.Version >= Version5 && d.Held && !old.Held {
		d.Resumed.Rewound = old.Rewound
	}
	read := d.Resumed.Position != store.Position{}
	if read && d.Later.Level.Position.Compare(d.Resumed.Position) > 0 && d.InUse() && d.Attempt == nil {
		d.Resumed.Position, t.Directory.Review.Contradicted = d.Later.Level.Position, t.Directory.Review.Round != 0
		if t.rewind(d); !d.Started || d.Stopped { // one that runs on an operator's word goes on
			t.halt(d, fmt.Sprintf("its disk has gone back, and site %s has a later checkpoint, of %s UTC", d.Later.Site, d.Later.At.UTC().Format(time.DateTime)))
		}
	}
	if d.Presence != Resident || !d.Held && (read || d.Later.ID == "") {
		d.Resumed, d.Later = Level{}, Checkpointed{}
	}
}

// halt stops a desktop until an operator starts it. No other reason hides that its disk is a mixture.
func (t *txn) halt(d *Desktop, why string) {
	if t.Version >= Version7 && strings.HasPrefix(d.Halted, mixed) && !strings.HasPrefix(why, mixed) {
		why = d.Halted
	}
	_ = t.power(d, false) // never refused
	d.Halted, d.PoweredOff = why, false
	t.note(Event{Action: "desktop.halted", Subject: d.Name, Detail: why})
}
