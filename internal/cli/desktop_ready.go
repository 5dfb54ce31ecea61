package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/travel"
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
still holds what was compared. Only desktops from 'desktop bulk-create' have a commute. The exit code is 1 unless all are ready.

A desktop that has gone ahead of its user is ready. Each row says when the user is expected, and with what chance.`,
		Example: `  driftdesk desktop ready --summary
  driftdesk desktop ready --to downtown --not-ready
  driftdesk desktop ready --day tue --min-chance 50
  driftdesk desktop ready --not-ready --json | jq -r '.trips[].desktop'`,
		Args: takes(),
	}
	site, user, output := siteFilter(cmd), userFilter(cmd), jsonFlag(cmd)
	next := cmd.Flags().String("to", "", "only those whose next trip is to this `SITE`")
	unreadyOnly := cmd.Flags().Bool("not-ready", false, "list only the desktops that are not ready")
	summaryOnly := cmd.Flags().Bool("summary", false, "print only the counts for each site")
	leastChance := cmd.Flags().Uint8("min-chance", 0, "only those whose user makes the trip with at least this `PERCENT` chance")
	var day time.Time
	cmd.Flags().Func("day", "judge the trips to work on this `DATE` of the coming week, such as tomorrow or tue", func(text string) (err error) {
		today, _ := travel.Midnights(time.Now(), time.UTC)
		if day, err = parseDate(text, today, today); err == nil && (day.Before(today) || day.After(today.AddDate(0, 0, 6))) {
			return errors.New("it is not one of the seven days from today on")
		}
		return err
	})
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
			if d.GetHomeSite() == "" {
				continue
			}
			trip := &apiv1.Readiness_Trip{Desktop: d.GetName(), From: d.GetSite()}
			all.Trips = append(all.Trips, trip)
			calls.Go(func() error {
				hosted, _ := api.GetDesktop(cmd.Context(), &apiv1.GetDesktopRequest{Name: d.GetName()}) // the next call reports a failure
				to := aimTrip(trip, d, hosted.GetDesktop().GetOutlook(), day)
				switch unlikely := trip.GetExpected() != nil && math.Round(100*trip.GetExpected().GetChance()) < float64(*leastChance); {
				case to == "" || *next != "" && to != *next || unlikely:
				case trip.GetAlreadyThere():
					trip.Standby = &apiv1.Standby{Site: to}
				case slices.Contains(all.GetUnreachableSites(), to): // and would be waited for again, for each desktop
					trip.Standby = &apiv1.Standby{Site: to, Error: "no answer from " + to}
				default:
					trip.Standby = standbyAt(cmd.Context(), api, d.GetName(), to)
				}
				trip.Reason = either(trip.GetAlreadyThere(), "", whyUnready(trip.GetStandby(), within))
				trip.Ready = trip.GetReason() == ""
				return cmd.Context().Err()
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		all.Trips = slices.DeleteFunc(all.GetTrips(), func(t *apiv1.Readiness_Trip) bool { return t.GetStandby() == nil })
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

// aimTrip returns where a desktop's trip leads, or "" if it has none, and fills in what is expected of it.
// That is the trip to work on the day, or if that is zero the next. The outlook is nil if the host has given none.
func aimTrip(trip *apiv1.Readiness_Trip, d *apiv1.Desktop, outlook *apiv1.Outlook, day time.Time) (to string) {
	toWork := d.GetSite() == d.GetHomeSite() || d.GetCameAhead() != nil || !day.IsZero()
	if i := slices.IndexFunc(outlook.GetTrips(), func(t *apiv1.ExpectedTrip) bool {
		date, _ := travel.Midnights(t.GetTime().AsTime().Local(), time.UTC)
		return toWork == (t.GetTo() != d.GetHomeSite()) && (day.IsZero() || date.Equal(day))
	}); i >= 0 {
		trip.Expected = outlook.GetTrips()[i]
	} else if !day.IsZero() && outlook != nil {
		return ""
	}
	to = cmp.Or(trip.GetExpected().GetTo(), either(toWork, d.GetWorkSite(), d.GetHomeSite()))
	trip.AlreadyThere = to == d.GetSite()
	return either(to == d.GetSite() && to == d.GetHomeSite(), "", to)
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
	rows := [][]string{{"NAME", "AT", "NEXT", "READY", "LACKS", "COMPARED", "EXPECTED", "CHANCE", "REASON"}}
	for _, t := range trips {
		s := t.GetStandby()
		rows = append(rows, []string{
			t.GetDesktop(), t.GetFrom(), s.GetSite(), either(t.GetReady(), "yes", "no"),
			either(s.GetCompared() == nil, "", show.Bytes(s.GetBytesBehind())), show.Time(s.GetCompared()),
			expectedTime(t.GetExpected()), expectedChance(t.GetExpected()), either(t.GetAlreadyThere(), "already there", t.GetReason()),
		})
	}
	show.Table(w, rows)
}
