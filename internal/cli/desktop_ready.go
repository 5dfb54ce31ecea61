package cli

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// staleAfter is how long a comparison of a standby with its desktop is believed.
const staleAfter = 15 * time.Minute

func newDesktopReadyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ready",
		Short: "Show which desktops are ready for their next commute",
		Long: `Show which desktops are ready for their next commute: to work if they are at home, and otherwise home.

One is ready if nothing would keep it from moving now, and that site holds a standby that lacked at most
--within when the two were last compared, in the last 15 minutes. Each standby's keeper is asked whether it
still holds what was compared. Only desktops from 'desktop bulk-create' have a commute. The exit code is 1 unless all are ready.`,
		Example: `  driftdesk desktop ready --summary
  driftdesk desktop ready --to downtown --not-ready
  driftdesk desktop ready --not-ready --json | jq -r '.trips[].desktop'`,
		Args: takes(),
	}
	site, user, output := siteFilter(cmd), userFilter(cmd), jsonFlag(cmd)
	next := cmd.Flags().String("to", "", "only those whose next trip is to this `SITE`")
	unreadyOnly := cmd.Flags().Bool("not-ready", false, "list only the desktops that are not ready")
	summaryOnly := cmd.Flags().Bool("summary", false, "print only the counts for each site")
	var within config.Size
	cmd.Flags().TextVar(&within, "within", config.Size(64<<20), "the `SIZE` that a ready standby may lack, before encoding")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		if *next != "" { // a mistyped site must not read as one to which nobody is late
			if _, err := api.ListImages(cmd.Context(), &apiv1.ListImagesRequest{Site: *next}); err != nil {
				return err
			}
		}
		list, err := api.ListDesktops(cmd.Context(), &apiv1.ListDesktopsRequest{Site: *site, User: *user})
		if err != nil {
			return err
		}
		all := &apiv1.Readiness{UnreachableSites: list.GetUnreachableSites()}
		var calls errgroup.Group
		calls.SetLimit(callsAtOnce)
		for _, d := range list.GetDesktops() {
			to := either(d.GetSite() == d.GetHomeSite(), d.GetWorkSite(), d.GetHomeSite())
			if to == "" || to == d.GetSite() || *next != "" && to != *next {
				continue
			}
			trip := &apiv1.Readiness_Trip{Desktop: d.GetName(), From: d.GetSite()}
			all.Trips = append(all.Trips, trip)
			calls.Go(func() error {
				if slices.Contains(all.GetUnreachableSites(), to) { // and would be waited for again, for each desktop
					trip.Standby = &apiv1.Standby{Site: to, Error: "no answer from " + to}
				} else {
					trip.Standby = standbyAt(cmd.Context(), api, d.GetName(), to)
				}
				trip.Reason = whyUnready(trip.GetStandby(), within)
				trip.Ready = trip.GetReason() == ""
				return cmd.Context().Err()
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		var unready int
		for _, trip := range all.GetTrips() {
			if !trip.GetReady() {
				unready++
				err = exitf(exitFailed, "%d of %d desktops are not ready", unready, len(all.GetTrips()))
			}
		}
		all.Sites = summarize(all.GetTrips())
		all.Trips = slices.DeleteFunc(all.GetTrips(), func(t *apiv1.Readiness_Trip) bool { return *summaryOnly || *unreadyOnly && t.GetReady() })
		return cmp.Or(output(all, func(w io.Writer) {
			if *summaryOnly {
				show.Table(w, summaryRows(all.GetSites()))
			} else {
				printTrips(w, all.GetTrips())
				show.Section(w, summaryRows(all.GetSites()))
			}
		}), incomplete(all.GetUnreachableSites()), err)
	})
}

// standbyAt returns a failure as the standby's error, so that one desktop does not hide the others.
func standbyAt(ctx context.Context, api *client.Client, desktop, site string) *apiv1.Standby {
	answer, err := api.ListStandbys(ctx, &apiv1.ListStandbysRequest{Name: desktop})
	if err != nil {
		return &apiv1.Standby{Site: site, Error: err.Error()}
	}
	for _, s := range answer.GetStandbys() {
		if s.GetSite() == site {
			return s
		}
	}
	return &apiv1.Standby{Site: site}
}

// whyUnready is empty for a standby that is ready.
func whyUnready(s *apiv1.Standby, within config.Size) string {
	switch {
	case s.GetError() != "":
		return s.GetError()
	case s.GetObstacle() != "":
		return s.GetObstacle()
	case s.GetKeeper() == "":
		return "no standby"
	case time.Since(s.GetCompared().AsTime()) > staleAfter:
		return "not compared lately"
	case s.GetBytesBehind() > uint64(within):
		return "too far behind"
	}
	return ""
}

func printTrips(w io.Writer, trips []*apiv1.Readiness_Trip) {
	rows := [][]string{{"NAME", "AT", "NEXT", "READY", "LACKS", "COMPARED", "REASON"}}
	for _, t := range trips {
		s := t.GetStandby()
		rows = append(rows, []string{
			t.GetDesktop(), t.GetFrom(), s.GetSite(), either(t.GetReady(), "yes", "no"),
			either(s.GetCompared() == nil, "", show.Bytes(s.GetBytesBehind())), show.Time(s.GetCompared()), t.GetReason(),
		})
	}
	show.Table(w, rows)
}
