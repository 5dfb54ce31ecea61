package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Agreed has the settings that must be the same at every node of a site. A node's file only proposes them: see package settings.
type Agreed struct {
	FailoverAfter Duration    `toml:"failover_after,omitempty"` // how long a host may be silent before its desktops boot elsewhere
	SiteLease     Duration    `toml:"site_lease,omitempty"`     // how long a site may be cut off before it pauses the desktops that others could boot
	KeepDeleted   Retention   `toml:"keep_deleted,omitempty"`   // how long a deleted desktop can be restored, unless its deletion says
	OnTime        Duration    `toml:"on_time,omitempty"`        // how soon after its request a move is due, in the user's day
	OffsiteGoal   Duration    `toml:"offsite_goal,omitempty"`   // how old a desktop's off-site copy may be, in the user's day
	GuestAllow    []Target    `toml:"guest_allow,omitempty"`    // what virtual machines may connect to; nil means the public Internet
	GuestDNS      NameServers `toml:"guest_dns,omitempty"`      // where their questions go; by default those in /etc/resolv.conf

	// NoRebalance leaves desktops on the nodes that a failover or a drain has put them on. That spares each a freeze, and is off since the site
	// may then lack the room for another failure. Turn it on to choose the time yourself, with 'site rebalance'. See journal/rebalancing.md.
	NoRebalance bool `toml:"no_rebalance,omitempty"`

	// SleepAfter is given to new desktops. It frees an idle one's RAM and stops its changes, and is off since a desktop that sleeps runs nothing.
	// Turn it on where users leave no work running. See journal/sleep.md.
	SleepAfter Duration `toml:"sleep_after,omitempty"`

	Snapshots Snapshots `toml:"snapshots,omitempty"`
}

// DefaultAgreed returns those of a cluster in which nobody has set any.
func DefaultAgreed() Agreed {
	return Agreed{
		FailoverAfter: Duration(30 * time.Second),
		SiteLease:     Duration(DefaultSiteLease),
		KeepDeleted:   Retention(7 * 24 * time.Hour),
		OnTime:        Duration(15 * time.Minute),
		OffsiteGoal:   Duration(4 * time.Hour),
		Snapshots:     Snapshots{Every: Duration(time.Hour), Hourly: 24, Daily: 7, Weekly: 4},
	}
}

// longestLease leaves room for the sums of times that a lease enters into.
const longestLease = 10 * 365 * 24 * time.Hour

// Check says why a site cannot run with these, if it cannot.
func (a Agreed) Check() error {
	switch {
	case a.FailoverAfter < Duration(time.Second):
		return errors.New("failover_after must be at least 1s, or an election would reboot desktops")
	case a.SiteLease < Duration(5*time.Second):
		return errors.New("site_lease must be at least 5s, or an election at another site would pause desktops")
	case a.SiteLease > Duration(longestLease):
		return errors.New("site_lease must be at most 3650d")
	case a.OnTime <= 0:
		return errors.New("on_time must be above zero")
	case a.OffsiteGoal < Duration(10*time.Second) || a.OffsiteGoal > Duration(30*24*time.Hour):
		return errors.New("offsite_goal must be from 10s to 30d")
	}
	return cmp.Or(CheckSleepAfter(time.Duration(a.SleepAfter)), a.Snapshots.check())
}

// CheckSleepAfter says why a desktop cannot sleep after so long, if it cannot. Zero means never.
func CheckSleepAfter(after time.Duration) error {
	if after != 0 && (after < time.Second || after > 30*24*time.Hour) {
		return errors.New("sleep_after must be from 1s to 30d, or 0s for never")
	}
	return nil
}

// ParseSleepAfter reads a time with its unit, or "never".
func ParseSleepAfter(text string) (time.Duration, error) {
	var after Duration
	if !strings.EqualFold(text, "never") && after.UnmarshalText([]byte(text)) != nil {
		return 0, fmt.Errorf(`%.40q is neither a time such as "30m" or "2h", nor "never"`, text)
	}
	return time.Duration(after), CheckSleepAfter(time.Duration(after))
}

// keysOf returns the keys of a TOML table, sorted. They are in lower case, since the decoder takes any, and a key of an inner table follows its name and a dot.
func keysOf(table map[string]any) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(table)) {
		inner, isTable := table[key].(map[string]any)
		if !isTable {
			keys = append(keys, strings.ToLower(key))
		}
		for _, below := range keysOf(inner) {
			keys = append(keys, strings.ToLower(key)+"."+below)
		}
	}
	return keys
}
