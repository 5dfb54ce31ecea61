package precopy

import (
	"log/slog"
	"time"
)

// laps times the parts of a freeze, for the debug log.
type laps struct {
	last  time.Time
	times []slog.Attr
}

func (l *laps) lap(name string) {
	now := time.Now()
	l.times, l.last = append(l.times, slog.Duration(name, now.Sub(l.last).Round(10*time.Microsecond))), now
}

// LogValue implements slog.LogValuer.
func (l *laps) LogValue() slog.Value { return slog.GroupValue(l.times...) }
