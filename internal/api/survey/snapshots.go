package survey

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
)

// snapshotAlarms says what only this node knows of its snapshots. It is called on the loop.
func (s *Surveyor) snapshotAlarms(found *alarm.List) {
	shelf := s.Site.Agent.Snapshots()
	for name, why := range shelf.Missed() {
		found.Note(alarm.SnapshotsMissed, fmt.Sprintf("%s keeps failing to take the scheduled snapshots of these desktops (%s)", s.Self, why), name)
	}
	for _, d := range shelf.Unclaimed() {
		found.NoteAs(alarm.SnapshotsUnclaimed, fmt.Sprintf("%s has snapshots of desktops that no site has (save one with 'driftdesk node export', or remove their folders)", s.Self),
			d.Name, shelf.Folder(d))
	}
}
