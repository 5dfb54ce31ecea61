package move

import (
	"log/slog"
	"time"
)

// Laps times the parts of a freeze, for the debug log.
type Laps struct {
	last  time.Time
	times []slog.Attr
}

// StartLaps begins the first lap.
func StartLaps() *Laps { return &Laps{last: time.Now()} }

// Lap ends a lap, and begins the next.
func (l *Laps) Lap(name string) {
	now := time.Now()
	l.times, l.last = append(l.times, slog.Duration(name, now.Sub(l.last).Round(10*time.Microsecond))), now
}

// LogValue implements slog.LogValuer.
func (l *Laps) LogValue() slog.Value { return slog.GroupValue(l.times...) }
