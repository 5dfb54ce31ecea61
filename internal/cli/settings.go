package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func newSettingsCommand() *cobra.Command {
	var keys strings.Builder
	for _, s := range settings.All {
		fmt.Fprintf(&keys, "\n  %-17s %s (%s)", s.Key, s.About, s.Text(config.DefaultAgreed()))
	}
	cmd := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the settings that all nodes must agree on",
		Long: `Show the settings that each site goes by, and where each value comes from.

An order for a site comes first, then one for the cluster, then what the site has carried over from its nodes' files, and last the default.
` + keys.String(),
		Example: `  driftdesk settings
  driftdesk settings set keep_deleted 30d`,
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(newSettingsSetCommand(), newSettingsUnsetCommand())
	return onSettings(cmd, func(c settingsCall, _ []string) error { return c.show("") })
}

func newSettingsSetCommand() *cobra.Command {
	return onSettings(&cobra.Command{
		Use:   "set KEY VALUE",
		Short: "Give a setting a value, for the cluster or one site",
		Long: `Give a setting a value. It takes effect at once, with no restart, and nodes and sites that join later get it too.
A site that cannot be reached learns of it when it can. 'driftdesk settings --help' lists the keys.

Write a list with commas. guest_allow may be "none", and guest_dns may be "system".`,
		Example: `  driftdesk settings set failover_after 20s
  driftdesk settings set guest_allow public:443,10.4.0.0/16 --site harbor`,
		Args: takes("KEY", "VALUE"),
	}, func(c settingsCall, args []string) error { return c.set(args[0], args[1]) })
}

func newSettingsUnsetCommand() *cobra.Command {
	return onSettings(&cobra.Command{
		Use:   "unset KEY",
		Short: "Withdraw the cluster's value of a setting, or one site's",
		Long: `Withdraw the cluster's value of a setting, or one site's own.
A value that was carried over from nodes' files goes too, unless a node's file still has that key.`,
		Example: `  driftdesk settings unset guest_allow --site harbor`,
		Args:    takes("KEY"),
	}, func(c settingsCall, args []string) error { return c.order(args[0], "") })
}

// A settingsCall is a run of one of these commands.
type settingsCall struct {
	ctx    context.Context
	api    *client.Client
	site   string // empty for the cluster
	output printer
}

func onSettings(cmd *cobra.Command, run func(settingsCall, []string) error) *cobra.Command {
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		return run(settingsCall{cmd.Context(), api, *site, output}, args)
	})
}

// show prints one key, or with none all.
func (c settingsCall) show(key string) error {
	answer, err := c.api.ListSettings(c.ctx, &apiv1.ListSettingsRequest{Site: c.site})
	if err != nil {
		return err
	}
	missed := incomplete(answer.GetUnreachableSites())
	return cmp.Or(c.output(answer, func(w io.Writer) { showSettings(w, answer.GetSites(), key, c.site == "" && missed == nil) }), missed)
}

func (c settingsCall) set(key, value string) error {
	if value = strings.TrimSpace(value); value == "" {
		return exitf(exitUsage, "the value is empty: to withdraw one, run 'driftdesk settings unset'")
	}
	return c.order(key, value)
}

// order gives a key a value, or with none withdraws it.
func (c settingsCall) order(key, value string) error {
	if err := settings.CheckOrder(key, cluster.Site(c.site), value); err != nil {
		return exitf(exitUsage, "%v", err)
	}
	answer, err := c.api.SetSetting(c.ctx, &apiv1.SetSettingRequest{Key: key, Value: value, Unset: value == "", Site: c.site, All: c.site == ""})
	if err != nil {
		return err
	}
	missed := incomplete(answer.GetUnreachableSites())
	err = c.output(answer, func(w io.Writer) { showSettings(w, answer.GetSites(), key, c.site == "" && missed == nil) })
	if missed != nil {
		return fmt.Errorf("%w; the order is recorded, and takes effect there once the site can be reached and is upgraded", missed)
	}
	return err
}

// showSettings has a row for each value of a key, or of all keys, with the sites that have it. Every means that no site is missing.
func showSettings(w io.Writer, sites []*apiv1.SiteSettings, only string, every bool) {
	type row struct{ key, value, from string }
	var order []row
	having := map[row][]string{}
	for _, site := range sites {
		for _, s := range site.GetSettings() {
			if only != "" && s.GetKey() != only {
				continue
			}
			r := row{s.GetKey(), s.GetValue(), sourceText(s)}
			if having[r] == nil {
				order = append(order, r)
			}
			having[r] = append(having[r], site.GetSite())
		}
	}
	rank := func(r row) int {
		return slices.IndexFunc(settings.All, func(s settings.Setting) bool { return s.Key == r.key })
	}
	slices.SortStableFunc(order, func(a, b row) int { return rank(a) - rank(b) })
	rows := [][]string{{"KEY", "VALUE", "FROM", "SITES"}}
	for _, r := range order {
		rows = append(rows, []string{r.key, r.value, r.from, either(every && len(having[r]) == len(sites), "all", strings.Join(having[r], ","))})
	}
	if len(order) > 0 {
		show.Table(w, rows)
	}
	for _, note := range slices.Concat(ignoredFiles(sites, only), leaseNotes(sites, only)) {
		show.Line(w, "%s", note)
	}
}

func sourceText(s *apiv1.Setting) string {
	switch settings.Source(s.GetSource()) {
	case settings.SiteOrder, settings.ClusterOrder:
		return fmt.Sprintf("%s, for the %s", s.GetBy(), s.GetSource())
	case settings.Files:
		return "nodes' files"
	case settings.Default:
	}
	return s.GetSource()
}

func ignoredFiles(sites []*apiv1.SiteSettings, only string) (notes []string) {
	nodes := map[string][]string{}
	for _, site := range sites {
		for _, s := range site.GetSettings() {
			for node, value := range s.GetDifferingFiles() {
				if line := s.GetKey() + " = " + value; only == "" || s.GetKey() == only {
					nodes[line] = append(nodes[line], node)
				}
			}
		}
	}
	for _, line := range slices.Sorted(maps.Keys(nodes)) {
		notes = append(notes, fmt.Sprintf("%s is ignored in the file of %s.", line, prose.Enumerate(slices.Sorted(slices.Values(nodes[line])))))
	}
	return notes
}

// leaseNotes says what follows from a short lease, and whether a recovery would wait for longer than that.
func leaseNotes(sites []*apiv1.SiteSettings, only string) (notes []string) {
	var lasting time.Duration
	short := false
	for _, site := range sites {
		for _, s := range site.GetSettings() {
			var lease config.Duration
			if s.GetKey() != settings.SiteLease || cmp.Or(only, s.GetKey()) != s.GetKey() || lease.UnmarshalText([]byte(s.GetValue())) != nil {
				continue
			}
			short = short || time.Duration(lease) < policy.OffsiteLease
			if granted := site.GetLongestLease().AsDuration(); granted > time.Duration(lease) {
				lasting = max(lasting, granted)
			}
		}
	}
	if short {
		notes = append(notes, fmt.Sprintf("Under a lease of less than %s, no off-site copy is begun, and a longer cut pauses every desktop that has a copy or a standby.", settings.Span(policy.OffsiteLease)))
	}
	if lasting > 0 {
		notes = append(notes, fmt.Sprintf("Leases of %s have been granted. Until they have run out, a recovery waits so long unless the lost site is said to be off.", settings.Span(lasting)))
	}
	return notes
}
