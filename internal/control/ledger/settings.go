package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A setting is a part of a site that orders change, in words for an operator. The words are part of the ledger's format.
type setting string

const (
	// keptMarks bounds a site's marks, since images come and go.
	keptMarks = 256

	// forgotten has the newest mark that was dropped, which stands in for any setting that has none.
	forgotten setting = "*"
)

// settingOf returns the setting of the site that a command changes, if any.
func (s *State) settingOf(c Command) setting {
	site := s.Site
	drain := func(node cluster.Node) setting { return setting("the drain of " + cmp.Or(string(node), string(site))) }
	switch c := c.(type) {
	case SetPause:
		if slices.Contains(c.Sites, site) {
			return "the pause of moves"
		}
	case SetUplink:
		return "the uplink"
	case Confirm:
		if s.Version >= Version7 {
			return "the word on a restore"
		}
	case StartDrain:
		return drain(c.Node)
	case EndDrain:
		return drain(c.Node)
	case NameImage:
		return setting("image " + c.Name)
	case ForgetImage:
		return setting("image " + c.Name)
	}
	return ""
}

// Overtaken returns an error that wraps ErrOvertaken if an order comes too late for one of the site's settings. A repeat does not.
func (s *State) Overtaken(o Order) error {
	setting := s.settingOf(o.Command)
	m, ok := s.Marks[setting]
	if o.Seen == nil || ok && o.repeats(m) {
		return nil
	}
	if !ok {
		m = s.Marks[forgotten]
	}
	unranked := m.Unseen || o.Seen.Revision == 0 // since one of the senders could not reach the site
	late := o.yields(m, unranked)
	if c, ok := o.Command.(SetPause); ok && unranked && m.Revision > o.Seen.Revision && c.Pause.opposes(s.Pause) {
		late = !c.Pause.Outranks(s.Pause) || c.Direct && late // whose giver hears the refusal, and can repeat it
	}
	if late {
		return m.refusal(string(setting) + " at site " + string(s.Site))
	}
	return nil
}

// Countermanded reports whether the latest order for a setting, if there has been any, says something other than this one.
func (s *State) Countermanded(o Order) bool {
	o.Seen = &Seen{Revision: 1} // as if its sender had looked before every order
	return s.Overtaken(o) != nil
}

func (o Order) applyToSetting(t *txn, changes setting) error {
	if t.Version < revisionsSince {
		return t.obey(o.Command, o.Event)
	}
	o.Seen = cmp.Or(o.Seen, &Seen{t.Index, t.now})
	if old := t.Marks[changes]; o.repeats(old) && !o.Seen.At.After(old.Looked) { // the same words from a later look are another order
		return nil
	}
	if err := t.Overtaken(o); err != nil {
		return err
	}
	if err := t.obey(o.Command, o.Event); err != nil {
		return err
	}
	m := o.mark(t.Index)
	m.Unseen = o.Seen.Revision == 0
	if t.Marks == nil {
		t.Marks = map[setting]mark{}
	}
	if t.Marks[changes] = m; len(t.Marks) > keptMarks {
		delete(t.Marks, forgotten)
		oldest := slices.MinFunc(slices.Collect(maps.Keys(t.Marks)), func(a, b setting) int {
			return cmp.Or(cmp.Compare(t.Marks[a].Revision, t.Marks[b].Revision), cmp.Compare(a, b))
		})
		t.Marks[forgotten] = t.Marks[oldest]
		delete(t.Marks, oldest)
	}
	return nil
}
