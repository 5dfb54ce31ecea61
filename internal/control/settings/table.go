package settings

import (
	"cmp"
	"encoding"
	"fmt"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// MaxValue is the most bytes that an order may give a setting.
const MaxValue = 8 << 10

// A Setting is one that the nodes of a site must agree on.
type Setting struct {
	Key   string // as in a node's file; the ledger stores it
	About string

	// Everywhere, unless it is empty, says why one site cannot have a value of its own.
	Everywhere string

	field func(*config.Agreed) value

	// safer, unless it is nil, is above zero if the first loses less than the second.
	safer func(a, b config.Agreed) int
}

// A value is a field of config.Agreed, as operators write it. No text is empty, and each reads back as the value that it was written from.
type value interface {
	encoding.TextUnmarshaler
	fmt.Stringer
}

// SiteLease is the key of the lease between sites, which has rules of its own.
const SiteLease = "site_lease"

const snapshotsTravel = "a desktop that visited would lose snapshots there"

// All lists the settings. A new one needs a field in config.Agreed, a row here and a row in docs/settings.md.
var All = []Setting{
	{
		Key: SiteLease, About: "how long a site works on with no WAN", Everywhere: "each site waits for the others by its own value",
		field: func(a *config.Agreed) value { return duration{&a.SiteLease} },
	},
	{
		Key: "failover_after", About: "how long a node may be silent before its desktops boot elsewhere",
		field: func(a *config.Agreed) value { return duration{&a.FailoverAfter} },
	},
	{
		Key: "keep_deleted", About: "how long a deleted desktop can be restored",
		field: func(a *config.Agreed) value { return retention{&a.KeepDeleted} },
		safer: func(a, b config.Agreed) int { return cmp.Compare(a.KeepDeleted, b.KeepDeleted) },
	},
	{
		Key: "on_time", About: "how soon after its request a move is due",
		field: func(a *config.Agreed) value { return duration{&a.OnTime} },
	},
	{
		Key: "offsite_goal", About: "how old a desktop's off-site copy may be",
		field: func(a *config.Agreed) value { return duration{&a.OffsiteGoal} },
	},
	{
		Key: "guest_allow", About: "what virtual machines may connect to",
		field: func(a *config.Agreed) value { return (*targets)(&a.GuestAllow) },
	},
	{
		Key: "guest_dns", About: "the name servers of virtual machines",
		field: func(a *config.Agreed) value { return (*nameServers)(&a.GuestDNS) },
	},
	{
		Key: "no_rebalance", About: "whether a site leaves its nodes uneven until it is told to rebalance",
		field: func(a *config.Agreed) value { return (*flag)(&a.NoRebalance) },
	},
	{
		Key: "sleep_after", About: "after how much idleness a new desktop goes to sleep",
		field: func(a *config.Agreed) value { return idleness{duration{&a.SleepAfter}} },
	},
	{
		Key: "snapshots.every", About: "the time between scheduled snapshots", Everywhere: snapshotsTravel,
		field: func(a *config.Agreed) value { return duration{&a.Snapshots.Every} },
	},
	{
		Key: "snapshots.hourly", About: "how many of the latest are kept", Everywhere: snapshotsTravel,
		field: func(a *config.Agreed) value { return (*count)(&a.Snapshots.Hourly) },
		safer: func(a, b config.Agreed) int { return cmp.Compare(a.Snapshots.Hourly, b.Snapshots.Hourly) },
	},
	{
		Key: "snapshots.daily", About: "for how many days one is kept", Everywhere: snapshotsTravel,
		field: func(a *config.Agreed) value { return (*count)(&a.Snapshots.Daily) },
		safer: func(a, b config.Agreed) int { return cmp.Compare(a.Snapshots.Daily, b.Snapshots.Daily) },
	},
	{
		Key: "snapshots.weekly", About: "for how many weeks one is kept", Everywhere: snapshotsTravel,
		field: func(a *config.Agreed) value { return (*count)(&a.Snapshots.Weekly) },
		safer: func(a, b config.Agreed) int { return cmp.Compare(a.Snapshots.Weekly, b.Snapshots.Weekly) },
	},
}

// Find returns the setting that has a key.
func Find(key string) (Setting, error) {
	var keys []string
	for _, s := range All {
		if s.Key == key {
			return s, nil
		}
		keys = append(keys, s.Key)
	}
	return Setting{}, fmt.Errorf("%.40q is no setting of a cluster or a site, which are %s", key, strings.Join(keys, ", "))
}

// Text returns the setting's value in a, in the one form that each has.
func (s Setting) Text(a config.Agreed) string { return s.field(&a).String() }

// With returns a with another value of the setting. It leaves the bounds to config.Agreed.Check.
func (s Setting) With(a config.Agreed, text string) (config.Agreed, error) {
	changed := a
	if err := s.field(&changed).UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
		return a, fmt.Errorf("%s: %w", s.Key, err)
	}
	return changed, nil
}

// CheckOrder says why no ledger may take an order, if none may. An empty site is the cluster, and an empty text withdraws the value.
func CheckOrder(key string, site cluster.Site, text string) error {
	s, err := Find(key)
	switch {
	case err != nil:
		return err
	case site != "" && s.Everywhere != "":
		return fmt.Errorf("%s is set for the whole cluster, and not for one site, since %s", key, s.Everywhere)
	case len(text) > MaxValue:
		return fmt.Errorf("the value of %s has %d bytes, and may have %d", key, len(text), MaxValue)
	case text == "":
		return nil
	}
	alone := config.DefaultAgreed()
	alone.Snapshots = config.Snapshots{} // whose sum depends on the other orders
	if alone, err = s.With(alone, text); err != nil {
		return err
	}
	return alone.Check()
}

// Stated returns the settings that a node's file has, with their values.
func Stated(n config.Node) map[string]string {
	stated := map[string]string{}
	for _, s := range All {
		if slices.Contains(n.Keys, s.Key) {
			stated[s.Key] = s.Text(n.Agreed)
		}
	}
	return stated
}

// CheckBeside says why an order does not go with the settings in force, if it does not. Withdrawing a value uncovers the one that was carried over while a file still has one, and else the default.
func CheckBeside(inForce config.Agreed, state *ledger.State, o ledger.SettingOrder) error {
	s, err := Find(o.Key)
	if err != nil || s.safer == nil || !strings.HasPrefix(o.Key, "snapshots.") { // only their counts depend on each other
		return err
	}
	uncovered := s.Text(config.DefaultAgreed())
	for _, file := range state.NodeFiles() {
		if file[o.Key].Value != "" {
			uncovered = cmp.Or(state.Settings.Carried[o.Key], uncovered)
		}
	}
	changed, err := s.With(inForce, cmp.Or(o.Value, uncovered))
	if err != nil || s.safer(changed, inForce) <= 0 { // orders that crossed may have left too many
		return err
	}
	return changed.Check()
}

// IsDefault reports whether a has the value that the setting has if nobody sets it.
func (s Setting) IsDefault(a config.Agreed) bool { return s.Text(a) == s.Text(config.DefaultAgreed()) }
