package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
)

const aboutDates = `A DATE is 2027-03-15, today, tomorrow, a weekday such as tue for the next one from today on,
or two of those with ".." between them for every date from one to the other.`

func newBookingCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "booking", Short: "Say where a desktop's user will work on a date, so that it is there first", SuggestFor: []string{"book"}}
	cmd.AddCommand(newBookingAddCommand(), newBookingCancelCommand(), newBookingListCommand(), newBookingImportCommand())
	return cmd
}

func newBookingAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME DATE...",
		Short: "Book dates at the usual office, at another site, or at home",
		Long:  "Book dates at the usual office, at another site, or at home. A booking replaces any for its date.\nA user may book their own desktop.\n\n" + aboutDates,
		Example: `  driftdesk booking add alice tomorrow
  driftdesk booking add alice tue thu --site harbor
  driftdesk booking add alice 2027-03-15..2027-03-26 --home`,
	}
	site, home := cmd.Flags().String("site", "", "the `SITE` (default the desktop's work site)"), cmd.Flags().Bool("home", false, "the user stays at home")
	cmd.MarkFlagsMutuallyExclusive("site", "home")
	return bookingCommand(cmd, func(b *apiv1.Booking) { b.Site, b.Home = *site, *home })
}

func newBookingCancelCommand() *cobra.Command {
	return bookingCommand(&cobra.Command{
		Use:     "cancel NAME DATE...",
		Short:   "Take bookings back",
		Long:    "Take bookings back, so that the user's habits decide again. To say that they will not come, use 'booking add --home'.\n\n" + aboutDates,
		Example: "  driftdesk booking cancel alice thu",
	}, func(b *apiv1.Booking) { b.Cancel = true })
}

// bookingCommand makes cmd one that says the same of each of its dates, and prints the desktop's bookings.
func bookingCommand(cmd *cobra.Command, say func(*apiv1.Booking)) *cobra.Command {
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		return takes("NAME", "DATE")(cmd, args[:min(len(args), 2)])
	}
	zone, output := zoneFlag(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		dates, err := parseDates(args[1:], time.Now().In(zone()))
		if err != nil {
			return exitf(exitUsage, "%w", err)
		}
		q := &apiv1.BookRequest{Name: args[0]}
		for _, date := range dates {
			b := bookingOn(date, zone())
			say(b)
			q.Bookings = append(q.Bookings, b)
		}
		answer, err := api.Book(cmd.Context(), q)
		if err != nil {
			return err
		}
		return output(answer, func(w io.Writer) {
			show.Table(w, bookingRows(&apiv1.Desktop{Name: args[0], Bookings: answer.GetBookings()}))
		})
	})
}

func zoneFlag(cmd *cobra.Command) func() *time.Location {
	zone := time.Local
	cmd.Flags().Func("time-zone", "the user's `ZONE`, such as Europe/Berlin (default this machine's)", func(name string) (err error) {
		zone, err = time.LoadLocation(cmp.Or(name, "Local"))
		return err
	})
	return func() *time.Location { return zone }
}

func bookingOn(date time.Time, zone *time.Location) *apiv1.Booking {
	begins, ends := travel.Midnights(date, zone)
	return &apiv1.Booking{Date: date.Format(time.DateOnly), Begins: timestamppb.New(begins), Ends: timestamppb.New(ends)}
}

// parseDates returns midnights in UTC, in order and each once.
func parseDates(args []string, now time.Time) (dates []time.Time, _ error) {
	today, _ := travel.Midnights(now, time.UTC)
	for _, arg := range args {
		from, until, isRange := strings.Cut(arg, "..")
		first, errFirst := parseDate(from, today, today)
		last, errLast := parseDate(either(isRange, until, from), today, first)
		switch err := cmp.Or(errFirst, errLast); {
		case err != nil:
			return nil, err
		case last.Before(first):
			return nil, fmt.Errorf("%s ends before it begins", arg)
		case !last.Before(first.AddDate(0, 0, travel.MostBookings)):
			return nil, fmt.Errorf("%s is over the %d dates that a desktop can have booked", arg, travel.MostBookings)
		}
		for ; !first.After(last); first = first.AddDate(0, 0, 1) {
			dates = append(dates, first)
		}
	}
	slices.SortFunc(dates, time.Time.Compare)
	return slices.CompactFunc(dates, time.Time.Equal), nil
}

// parseDate takes a weekday for the first such day that is not before earliest.
func parseDate(text string, today, earliest time.Time) (time.Time, error) {
	if days := slices.Index([]string{"today", "tomorrow"}, strings.ToLower(text)); days >= 0 {
		return today.AddDate(0, 0, days), nil
	}
	if day, ok := sheet.ParseWeekday(text); ok {
		return earliest.AddDate(0, 0, int(day-earliest.Weekday()+7)%7), nil
	}
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		return date, fmt.Errorf("%.40q is not a date, such as %s, tomorrow or tue", text, today.Format(time.DateOnly))
	}
	return date, nil
}

func newBookingListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list [NAME]",
		Short: "List the bookings to come, of one desktop or of all",
		Example: `  driftdesk booking list alice
  driftdesk booking list --site downtown`,
		Args: cobra.MaximumNArgs(1),
	}
	site, output := cmd.Flags().String("site", "", "only the bookings of this `SITE`"), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		list, err := namedOrAll(cmd, api, args)
		if err != nil {
			return err
		}
		booked := &apiv1.ListDesktopsResponse{UnreachableSites: list.GetUnreachableSites()}
		for _, d := range list.GetDesktops() {
			if d.Bookings = slices.DeleteFunc(d.GetBookings(), func(b *apiv1.Booking) bool { return *site != "" && b.GetSite() != *site }); len(d.GetBookings()) > 0 {
				booked.Desktops = append(booked.Desktops, d)
			}
		}
		if *site != "" && len(args) == 0 && len(booked.GetDesktops()) == 0 { // a mistyped site must not read as one that nobody has booked
			if _, err := api.ListImages(cmd.Context(), &apiv1.ListImagesRequest{Site: *site}); err != nil {
				return err
			}
		}
		return cmp.Or(output(booked, func(w io.Writer) { show.Table(w, bookingRows(booked.GetDesktops()...)) }), incomplete(list.GetUnreachableSites()))
	})
}

// namedOrAll lists the named desktop, which is all that its user may do, or with no name every one.
func namedOrAll(cmd *cobra.Command, api *client.Client, name []string) (*apiv1.ListDesktopsResponse, error) {
	if len(name) == 0 {
		return api.ListDesktops(cmd.Context(), new(apiv1.ListDesktopsRequest))
	}
	one, err := api.GetDesktop(cmd.Context(), &apiv1.GetDesktopRequest{Name: name[0]})
	return &apiv1.ListDesktopsResponse{Desktops: []*apiv1.Desktop{one.GetDesktop()}}, err
}

func bookingRows(desktops ...*apiv1.Desktop) [][]string {
	rows := [][]string{{"NAME", "BOOKED", "DAY", "AT"}}
	for _, d := range desktops {
		for _, b := range d.GetBookings() {
			date, _ := time.Parse(time.DateOnly, b.GetDate()) // as the node that took it has
			rows = append(rows, []string{d.GetName(), b.GetDate(), date.Format("Mon"), cmp.Or(b.GetSite(), "home")})
		}
	}
	return rows
}
