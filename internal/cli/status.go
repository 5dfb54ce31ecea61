package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show sites, their links, their nodes and their alarms",
		Long:  "Each alarm has a code, which docs/alarms.md lists with its runbook. With --json they are in alarm_details.",
		Example: `  driftdesk status
  driftdesk status --site downtown --json`,
		Args: takes(),
	}
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		status, err := api.Status(cmd.Context(), &apiv1.StatusRequest{Site: *site})
		if err != nil {
			return err
		}
		var silent []string
		for _, s := range status.GetSites() {
			client.CodeAlarms(s) // the node that answered may be of an earlier release
			if s.GetError() != "" {
				silent = append(silent, s.GetName())
			}
		}
		return cmp.Or(output(status, func(w io.Writer) { printSites(w, status.GetSites()) }), incomplete(silent))
	})
}

func printSites(w io.Writer, sites []*apiv1.Site) {
	siteRows := [][]string{{"SITE", "LEADER", "DESKTOPS", "DEGRADED", "MOVES", "LINK IN", "LINK OUT", "COPY AHEAD"}}
	nodeRows := [][]string{{"NODE", "STATE", "VOTER", "DESKTOPS", "MEMORY", "RELEASE"}}
	for _, s := range sites {
		if s.GetError() != "" {
			siteRows = append(siteRows, []string{s.GetName(), "(no answer)", "", "", "", "", "", ""})
			continue
		}
		siteRows = append(siteRows, []string{
			s.GetName(), cmp.Or(s.GetLeader(), "(no quorum)"),
			fmt.Sprint(s.GetDesktops()), fmt.Sprint(s.GetDegradedDesktops()), fmt.Sprint(s.GetMoves()),
			linkLoad(s.GetIn()), linkLoad(s.GetOut()), either(s.GetCopyAheadOff(), "off", "on"),
		})
		for _, n := range s.GetNodes() {
			nodeRows = append(nodeRows, []string{
				n.GetName(), either(n.GetUp(), "up", "down") + either(n.GetDraining(), ", drained", ""), either(n.GetVoter(), "yes", "no"), fmt.Sprint(n.GetDesktops()),
				show.Bytes(n.GetMemoryUsedBytes()) + " of " + show.Bytes(n.GetMemoryBytes()), n.GetRelease(),
			})
		}
	}
	if slices.ContainsFunc(sites, func(s *apiv1.Site) bool { return s.GetOffsite() != nil }) {
		siteRows[0] = append(siteRows[0], "OFF-SITE COPIES")
		for i, s := range sites {
			siteRows[i+1] = append(siteRows[i+1], offsiteSummary(s.GetOffsite()))
		}
	}
	if slices.ContainsFunc(sites, func(s *apiv1.Site) bool { return s.GetSleepingDesktops() > 0 }) {
		siteRows[0] = append(siteRows[0], "ASLEEP")
		for i, s := range sites {
			siteRows[i+1] = append(siteRows[i+1], either(s.GetError() == "", fmt.Sprint(s.GetSleepingDesktops()), ""))
		}
	}
	show.Table(w, siteRows)
	show.Section(w, nodeRows)
	if slices.ContainsFunc(sites, func(s *apiv1.Site) bool { return s.GetOffsite().GetNoOtherSite() }) {
		fmt.Fprintln(w)
		show.Line(w, noOtherSite)
	}
	printAlarms(w, sites)
}

// printAlarms gives the advice for a code once, after all of its alarms. The critical ones come first.
func printAlarms(w io.Writer, sites []*apiv1.Site) {
	var kinds []*apiv1.Alarm
	lines := map[string][]string{}
	for _, s := range sites {
		for _, a := range s.GetAlarmDetails() {
			if lines[a.GetCode()] == nil {
				kinds = append(kinds, a)
			}
			lines[a.GetCode()] = append(lines[a.GetCode()], s.GetName()+": "+a.GetText())
		}
	}
	for _, critical := range []bool{true, false} {
		for _, k := range kinds {
			if critical != (k.GetSeverity() == string(alarm.Critical)) {
				continue
			}
			fmt.Fprintln(w)
			for _, line := range lines[k.GetCode()] {
				show.Line(w, "ALARM %s", line)
			}
			show.Line(w, "      %s (%s): %s See %s", k.GetCode(), k.GetSeverity(), k.GetAdvice(), k.GetRunbook())
		}
	}
}

func linkLoad(l *apiv1.LinkLoad) string {
	if l == nil {
		return ""
	}
	return show.Mbit(l.GetMoves()+l.GetCopyingAhead()+l.GetUsers()) + " of " + show.Rate(l.GetCapacity())
}

func either(b bool, yes, no string) string {
	if b {
		return yes
	}
	return no
}
