package survey

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/prose"
)

// datesWithin is how far a node's date may be from the others' with no alarm.
const datesWithin = 5 * time.Minute

// OwnAlarms adds what no ledger knows of this node.
func (s *Surveyor) OwnAlarms(found *alarm.List) {
	s.Members.Alarms(found)
	s.lookupAlarm(found)
	s.Site.Do(func() {
		s.snapshotAlarms(found)
		if s.Site.Agent.Doubled() {
			found.Raise(alarm.NodeDoubled, s.Self, "another machine runs with the name and the keys of %s", s.Self)
		}
		if off := s.Site.Agent.DateError(); off.Abs() > datesWithin {
			found.Raise(alarm.DateWrong, s.Self, "the clock of %s is %s %s the other nodes' of its site", s.Self, prose.Length(off.Abs()), prose.Either(off > 0, "ahead of", "behind"))
		}
	})
}
