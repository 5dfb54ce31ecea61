package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
)

func newBookingImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Make and cancel many bookings, from a CSV file",
		Long: `Make and cancel many bookings, from a CSV file such as a desk-booking system exports.

The columns are desktop or user, date, site, and optionally status, which is booked or cancelled.
The site may also be "home", or "office" for the desktop's work site. A user's row is for all their desktops.
Dates that have passed are skipped, and bookings that the file does not mention stay.
Nothing is changed unless every row can be read.`,
		Example: "  driftdesk booking import desks.csv --time-zone America/Chicago",
		Args:    takes("FILE"),
	}
	zone, ignore := zoneFlag(cmd), ignoreFlag(cmd)
	skipUnknown := cmd.Flags().Bool("skip-unknown", false, "pass over the rows of those who have no desktop")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		f, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		note := func(format string, a ...any) {
			show.Line(cmd.ErrOrStderr(), "%s: %s", args[0], fmt.Sprintf(format, a...))
		}
		rows, err := sheet.ReadBookings(f, sheet.Options{Ignore: *ignore, Today: time.Now(), Ignored: func(heading string) { note("column %.80q is not read", heading) }})
		if err != nil {
			return refuseSheet(cmd, args[0], err)
		}
		v, err := takeInventory(cmd.Context(), api)
		if err != nil {
			return err
		}
		silence := incomplete(v.silent)
		if silence != nil {
			note("%v, so no desktop that is there is booked", silence)
		}
		plan := newBookingPlan(v)
		var jobs []rowJob
		var faults []error
		var past, unknown int
		for _, row := range rows {
			if b := bookingOn(row.Date, zone()); !b.GetEnds().AsTime().After(time.Now()) {
				past++
			} else if err := plan.add(row, b); errors.Is(err, errNoDesktop) && silence != nil {
				jobs = append(jobs, rowJob{row: row.Row, do: func() error { return silence }})
			} else if errors.Is(err, errNoDesktop) && *skipUnknown {
				unknown++
			} else if err != nil {
				faults = append(faults, row.Errorf("%w", err))
			}
		}
		if len(faults) > 0 {
			return refuseSheet(cmd, args[0], errors.Join(faults...))
		}
		if past+unknown > 0 {
			note("rows skipped: %d for dates that have passed, and %d of those who have no desktop", past, unknown)
		}
		for _, name := range slices.Sorted(maps.Keys(plan.requests)) {
			jobs = append(jobs, rowJob{plan.firstRows[name], name, "booked", func() error {
				_, err := api.Book(cmd.Context(), plan.requests[name])
				return err
			}})
		}
		return runRows(cmd, jobs, "booked")
	})
}

var errNoDesktop = errors.New("there is no desktop for")

// A bookingPlan gathers a file's rows into one call for each desktop.
type bookingPlan struct {
	*inventory
	byUser    map[string][]*apiv1.Desktop
	requests  map[string]*apiv1.BookRequest
	firstRows map[string]sheet.Row
}

func newBookingPlan(v *inventory) bookingPlan {
	p := bookingPlan{v, map[string][]*apiv1.Desktop{}, map[string]*apiv1.BookRequest{}, map[string]sheet.Row{}}
	maps.DeleteFunc(v.desktops, func(_ string, d *apiv1.Desktop) bool { return d.GetDeletion() != nil })
	for _, d := range v.desktops {
		p.byUser[d.GetUser()] = append(p.byUser[d.GetUser()], d)
	}
	return p
}

// add takes a row, and a booking that has only its date.
func (p bookingPlan) add(row sheet.Booking, b *apiv1.Booking) error {
	desktops := p.byUser[p.userNames.of(row.User)]
	if row.Name != "" {
		desktops = []*apiv1.Desktop{p.desktops[p.desktopNames.of(row.Name)]}
	}
	switch site, word := p.siteNames.of(row.Site), strings.ToLower(row.Site); {
	case len(desktops) == 0 || desktops[0] == nil:
		return fmt.Errorf("%w %.80q: correct the row, or give --skip-unknown", errNoDesktop, cmp.Or(row.Name, row.User))
	case time.Until(b.GetBegins().AsTime()) > travel.NoticeWithin:
		return fmt.Errorf("%s is over a year away", b.GetDate())
	case row.Cancelled:
		b.Cancel = true
	case slices.Contains(p.sites, site):
		b.Site = site
	case word == "home" || word == "remote" || word == "wfh":
		b.Home = true
	case word != "office" && word != "work":
		return fmt.Errorf("%.80q is not home, office or a site: the sites are %s", row.Site, strings.Join(p.sites, ", "))
	}
	for _, d := range desktops {
		if err := p.addFor(d, row.Row, proto.CloneOf(b)); err != nil {
			return err
		}
	}
	return nil
}

// addFor lets a booking outweigh a cancellation of its date, since an export may list both a desk that was given up and its replacement.
func (p bookingPlan) addFor(d *apiv1.Desktop, row sheet.Row, b *apiv1.Booking) error {
	if !b.GetCancel() && !b.GetHome() {
		if b.Site = cmp.Or(b.GetSite(), d.GetWorkSite()); b.GetSite() == "" {
			return fmt.Errorf("desktop %s has no usual office: name a site", d.GetName())
		}
	}
	q := p.requests[d.GetName()]
	if q == nil {
		q = &apiv1.BookRequest{Name: d.GetName()}
		p.requests[d.GetName()], p.firstRows[d.GetName()] = q, row
	}
	switch i := slices.IndexFunc(q.GetBookings(), func(other *apiv1.Booking) bool { return other.GetDate() == b.GetDate() }); {
	case i < 0:
		q.Bookings = append(q.Bookings, b)
	case q.Bookings[i].GetCancel():
		q.Bookings[i] = b
	case !b.GetCancel() && !proto.Equal(b, q.Bookings[i]):
		return fmt.Errorf("desktop %s is booked at two places on %s", d.GetName(), b.GetDate())
	}
	if len(slices.DeleteFunc(slices.Clone(q.GetBookings()), (*apiv1.Booking).GetCancel)) > travel.MostBookings {
		return fmt.Errorf("desktop %s %w", d.GetName(), travel.ErrTooManyBookings)
	}
	return nil
}
