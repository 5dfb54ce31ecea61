package config

import (
	"errors"
	"fmt"
	"time"
)

const (
	// mostKept bounds the list of one desktop's snapshots, which nodes send each other.
	mostKept = 200

	// quickestScaled keeps a day that is sped up very much from spending itself on snapshots.
	quickestScaled = 30 * time.Second
)

// Snapshots is the schedule of the desktops that a node hosts.
type Snapshots struct {
	Every  Duration `toml:"every"` // in the user's day; zero takes none and thins none
	Hourly int      `toml:"hourly"`
	Daily  int      `toml:"daily"`
	Weekly int      `toml:"weekly"`
}

func (s Snapshots) check() error {
	switch {
	case s.Every != 0 && (s.Every < Duration(time.Second) || s.Every > Duration(7*24*time.Hour)):
		return errors.New(`snapshots.every must be from 1s to 7d, or "0s" for no scheduled snapshots`)
	case min(s.Hourly, s.Daily, s.Weekly) < 0 || max(s.Hourly, s.Daily, s.Weekly, s.Hourly+s.Daily+s.Weekly) > mostKept:
		return fmt.Errorf("snapshots.hourly, daily and weekly cannot be negative, or add up to over %d", mostKept)
	}
	return nil
}

// Periods returns the time between scheduled snapshots, and the length of their day, by the clock of a node with that time_scale.
func (s Snapshots) Periods(timeScale float64) (every, day time.Duration) {
	scale := min(timeScale, max(float64(s.Every)/float64(quickestScaled), 1))
	return time.Duration(float64(s.Every) / scale), time.Duration(float64(24*time.Hour) / scale)
}
