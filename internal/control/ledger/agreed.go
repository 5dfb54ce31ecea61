package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Settings has all that a site knows of the settings that must agree. To the ledger they are only words: package settings has their meaning.
// Its slices and maps are replaced, never changed.
type Settings struct {
	Orders  []SettingOrder                     `cbor:",omitempty"` // the latest for each key and site, in the order of those
	Files   map[cluster.Node]map[string]Stated `cbor:",omitempty"` // what each node's file sets
	Carried map[string]string                  `cbor:",omitempty"` // over from those
	Changed uint64                             `cbor:",omitempty"` // the entry that last changed any of these
}

// Stated is a value in a node's file.
type Stated struct {
	Value string
	Since uint64 // the entry that first had it
}

// A SettingOrder is an operator's.
type SettingOrder struct {
	Key     string
	Site    cluster.Site `cbor:",omitempty"` // empty for the cluster
	Value   string       `cbor:",omitempty"` // empty withdraws the one before
	By      string
	Issued  time.Time        // after every order that its giver saw, whatever the clocks said
	Warrant *cluster.Warrant `cbor:",omitempty"` // nil if its operator's credential could not sign

	Index uint64 `cbor:",omitempty"` // of the entry that gave it to this ledger
}

// A SettingStamp ranks an order among those for its key and site.
type SettingStamp struct {
	Key    string       `cbor:"1,keyasint"`
	Site   cluster.Site `cbor:"2,keyasint,omitempty"`
	Issued int64        `cbor:"3,keyasint"` // in Unix microseconds
	Value  uint64       `cbor:"4,keyasint"` // its hash, which parts orders of one date
}

// Stamp returns the order's.
func (o SettingOrder) Stamp() SettingStamp {
	return SettingStamp{o.Key, o.Site, o.Issued.UnixMicro(), hashOf(o.Value)}
}

// GivesWayTo reports whether another is of the same order, or of one that replaces it.
func (s SettingStamp) GivesWayTo(other SettingStamp) bool {
	return s.Key == other.Key && s.Site == other.Site && cmp.Or(cmp.Compare(s.Issued, other.Issued), cmp.Compare(s.Value, other.Value)) <= 0
}

// Warranted reports whether an operator may have given the order. None can be given a later date, and so be used again.
func (o SettingOrder) Warranted(roster *cluster.Roster, now time.Time) bool {
	return roster.Warranted(o.Warrant, now, func(terms cluster.Terms) bool {
		return terms == cluster.SettingTerms(o.Key, o.Site, o.Value, terms.Until) && o.Issued.UnixMicro() <= terms.Until
	})
}

// Event describes the order for a site's history.
func (o SettingOrder) Event() Event {
	e := Event{Action: "settings.set", By: Actor{Name: o.By}, Subject: cmp.Or(string(o.Site), "every site"), Detail: fmt.Sprintf("%s = %.200s", o.Key, o.Value)}
	if o.Value == "" {
		e.Action, e.Detail = "settings.unset", o.Key
	}
	return e
}

func (s Settings) find(key string, site cluster.Site) (int, bool) {
	return slices.BinarySearchFunc(s.Orders, key, func(o SettingOrder, key string) int {
		return cmp.Or(cmp.Compare(o.Key, key), cmp.Compare(o.Site, site))
	})
}

// Order returns the latest for a key and a site, which is zero if there has been none.
func (s Settings) Order(key string, site cluster.Site) SettingOrder {
	if i, found := s.find(key, site); found {
		return s.Orders[i]
	}
	return SettingOrder{}
}

// NodeFiles returns what the files set of the nodes that are not lost.
func (s *State) NodeFiles() map[cluster.Node]map[string]Stated {
	files := maps.Clone(s.Settings.Files)
	maps.DeleteFunc(files, func(node cluster.Node, _ map[string]Stated) bool { return s.Nodes[node].Health == Lost })
	return files
}

// SetSetting records an order, for whichever site. It refuses a repeat with ErrExists, and a late one with ErrOvertaken.
// One that withdraws a value here also drops what was carried over, unless a node's file still has that key.
type SetSetting struct{ Order SettingOrder }

func (SetSetting) needs() int { return Version6 }

func (c SetSetting) apply(t *txn) error {
	s, o := &t.Settings, c.Order
	i, found := s.find(o.Key, o.Site)
	switch {
	case !found:
		s.Orders = slices.Insert(slices.Clone(s.Orders), i, o)
	case o.Stamp() == s.Orders[i].Stamp():
		return fmt.Errorf("the order %w", ErrExists)
	case o.Stamp().GivesWayTo(s.Orders[i].Stamp()):
		return mark{Action: s.Orders[i].Event().Action}.refusal(o.Key)
	default:
		s.Orders = slices.Clone(s.Orders)
	}
	o.Index, s.Changed = t.Index, t.Index
	s.Orders[i] = o
	inAFile := slices.ContainsFunc(slices.Collect(maps.Values(t.NodeFiles())), func(file map[string]Stated) bool { return file[o.Key].Value != "" })
	if o.Value == "" && (o.Site == "" || o.Site == t.Site) && !inAFile {
		s.Carried = maps.Clone(s.Carried)
		delete(s.Carried, o.Key)
	}
	return nil
}

// NoteNodeFile is a node's word on what its file sets.
type NoteNodeFile struct{ Values map[string]string }

func (NoteNodeFile) needs() int { return Version6 }

func (c NoteNodeFile) apply(t *txn) error { //nolint:unparam // it is a Command
	s, file := &t.Settings, map[string]Stated{}
	for key, value := range c.Values {
		if file[key] = s.Files[t.by.Node][key]; file[key].Value != value {
			file[key] = Stated{value, t.Index}
		}
	}
	if s.Files, s.Changed = with(maps.Clone(s.Files), t.by.Node, file), t.Index; len(file) == 0 {
		delete(s.Files, t.by.Node)
	}
	return nil
}

// CarrySetting is the leader's word on which of the files' values the site takes.
type CarrySetting struct{ Key, Value, Detail string }

func (CarrySetting) needs() int { return Version6 }

func (c CarrySetting) apply(t *txn) error { //nolint:unparam // it is a Command
	if s := &t.Settings; s.Carried[c.Key] != c.Value {
		s.Carried, s.Changed = with(maps.Clone(s.Carried), c.Key, c.Value), t.Index
		t.note(Event{Action: "settings.carried", Subject: string(t.Site), Detail: c.Detail})
	}
	return nil
}
