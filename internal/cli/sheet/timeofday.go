package sheet

import (
	"fmt"
	"strings"
	"time"
)

// A TimeOfDay is a time on the clock, in no zone.
type TimeOfDay struct {
	Known        bool
	Hour, Minute int
}

// parseTimeOfDay takes no bare number and no decimal point, since a spreadsheet may have turned a time into either.
func parseTimeOfDay(cell string) (TimeOfDay, error) {
	text := strings.NewReplacer("A.M.", "AM", "P.M.", "PM").Replace(strings.ToUpper(strings.Join(strings.Fields(cell), "")))
	for _, layout := range []string{"15:04", "15:04:05", "15H04", "3:04PM", "3:04:05PM", "3PM"} {
		if t, err := time.Parse(layout, text); err == nil {
			return TimeOfDay{true, t.Hour(), t.Minute()}, nil
		}
	}
	return TimeOfDay{}, fmt.Errorf("%.40q is not a time of day, such as 07:30 or 5:15 PM", cell)
}

// SinceMidnightUTC returns the time as it falls on the given day, in that day's zone.
func (t TimeOfDay) SinceMidnightUTC(day time.Time) time.Duration {
	at := time.Date(day.Year(), day.Month(), day.Day(), t.Hour, t.Minute, 0, 0, day.Location())
	return at.Sub(at.Truncate(24 * time.Hour))
}
