package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

const noOtherSite = "The cluster has one site, so no desktop has an off-site copy. Add a site, or keep exports elsewhere."

func newOffsiteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "offsite", Short: "See what losing a site would cost, and set how old off-site copies may be"}
	cmd.AddCommand(newOffsiteListCommand(), newOffsiteGoalCommand())
	return cmd
}

func newOffsiteListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Say what each desktop would lose if its site were lost now",
		Long: `List the copies of desktops' disks at other sites, the worst first. Deleted desktops that can be restored are among them.

A copy has every write from before the time shown, and may have later ones.`,
		Example: `  driftdesk offsite list --site harbor
  driftdesk offsite list --missing`,
		Args: takes(),
	}
	missing := cmd.Flags().Bool("missing", false, "only the desktops that miss the goal")
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListDesktops(cmd.Context(), &apiv1.ListDesktopsRequest{Site: *site, WithDeleted: true})
		if err != nil {
			return err
		}
		status, err := api.Status(cmd.Context(), new(apiv1.StatusRequest))
		if err != nil {
			return err
		}
		report := &apiv1.OffsiteReport{UnreachableSites: list.GetUnreachableSites()}
		silent := map[string]bool{}
		for _, s := range status.GetSites() {
			silent[s.GetName()] = s.GetLeader() == ""
			report.NoOtherSite = report.GetNoOtherSite() || s.GetOffsite().GetNoOtherSite()
		}
		for _, d := range list.GetDesktops() {
			if c := d.GetOffsite(); !*missing || c.GetMissesGoal() {
				report.Desktops = append(report.Desktops, &apiv1.OffsiteReport_Entry{
					Name: d.GetName(), User: d.GetUser(), Site: d.GetSite(), Deleted: d.GetDeletion() != nil, Offsite: c, CopyUnreachable: silent[c.GetSite()],
				})
			}
		}
		if !*missing {
			report.Desktops = append(report.Desktops, copiesOfSilent(cmd.Context(), api, list.GetUnreachableSites())...)
		}
		slices.SortFunc(report.Desktops, func(a, b *apiv1.OffsiteReport_Entry) int {
			return cmp.Or(a.GetOffsite().GetAsOf().AsTime().Compare(b.GetOffsite().GetAsOf().AsTime()), cmp.Compare(a.GetName(), b.GetName()))
		})
		return cmp.Or(output(report, func(w io.Writer) { printOffsite(w, report, *missing) }), incomplete(list.GetUnreachableSites()))
	})
}

func printOffsite(w io.Writer, report *apiv1.OffsiteReport, onlyMissing bool) {
	rows := [][]string{{"DESKTOP", "USER", "SITE", "COPY AT", "WOULD LOSE WRITES SINCE", "AGE", "NOTE"}}
	var copied, missing, unknown int
	var oldest string
	for _, d := range report.GetDesktops() {
		c, since, note := d.GetOffsite(), "all: no copy", either(d.GetDeleted(), "deleted", "")
		if c.GetSite() != "" {
			copied, since, oldest = copied+1, show.Time(c.GetAsOf()), cmp.Or(oldest, age(c.GetAsOf()))
		}
		if c.GetMissesGoal() {
			missing, note = missing+1, "misses the goal"
		}
		switch {
		case slices.Contains(report.GetUnreachableSites(), d.GetSite()):
			note = d.GetSite() + " does not answer"
		case d.GetCopyUnreachable():
			note = c.GetSite() + " does not answer"
		case c == nil:
			unknown, since, note = unknown+1, "unknown", "it has yet to boot, or its site to be upgraded"
		}
		rows = append(rows, []string{d.GetName(), d.GetUser(), d.GetSite(), c.GetSite(), since, age(c.GetAsOf()), note})
	}
	if len(rows) > 1 {
		show.Table(w, rows)
		show.Line(w, "")
	}
	for _, site := range report.GetUnreachableSites() {
		show.Line(w, "Site %s does not answer, so its desktops are %s.", site, either(onlyMissing, "left out", "listed only as far as other sites know of them"))
	}
	switch {
	case len(rows) == 1 && len(report.GetUnreachableSites()) > 0:
	case report.GetNoOtherSite():
		show.Line(w, noOtherSite)
	case onlyMissing:
		show.Line(w, "Missing the goal: %d.", missing)
	default:
		show.Line(w, "%d of %d could be recovered%s. Missing the goal: %d.%s", copied, len(rows)-1-unknown,
			either(copied > 0, ", without their memory and at most "+oldest+" of writes", ""), missing, either(unknown > 0, fmt.Sprintf(" Unknown: %d.", unknown), ""))
	}
}

func newOffsiteGoalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "goal [AGE]",
		Short: "Show or set how old an off-site copy may be",
		Long: `Show or set the greatest age of an off-site copy, for the cluster or one site. That is offsite_goal in 'driftdesk settings'.

Copies are renewed after an eighth of it, so that nearly all are within a quarter.`,
		Example: `  driftdesk offsite goal 1h
  driftdesk offsite goal 24h --site harbor`,
		Args: cobra.MaximumNArgs(1),
	}
	const key = "offsite_goal"
	return onSettings(cmd, func(c settingsCall, args []string) error {
		if len(args) == 0 {
			return c.show(key)
		}
		return c.set(key, args[0])
	})
}

// offsiteSummary is a site's cell in the status.
func offsiteSummary(c *apiv1.OffsiteCopies) string {
	if c.GetCopied()+c.GetUncopied() == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d", c.GetCopied(), c.GetCopied()+c.GetUncopied()) + either(c.GetCopied() > 0, ", oldest "+c.GetOldest().AsDuration().Round(time.Second).String(), "")
}

func describeOffsite(c *apiv1.OffsiteCopy) string {
	if c == nil {
		return ""
	}
	return either(c.GetSite() == "", "none", fmt.Sprintf("at %s, %s old", c.GetSite(), age(c.GetAsOf()))) + either(c.GetMissesGoal(), ", which misses the goal", "")
}
