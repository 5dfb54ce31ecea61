package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The columns of a list of bookings, besides Name and User.
const (
	date      Column = "date"
	site      Column = "site"
	status    Column = "status"
	cancelled Column = "cancelled"
)

var bookingHeadings = map[Column][]string{
	date:      strings.Fields("date bookingdate bookeddate startdate"),
	site:      strings.Fields("site location office where place building"),
	status:    strings.Fields("status state bookingstatus"),
	cancelled: strings.Fields("cancelled canceled iscancelled iscanceled deleted"),
}

// A Booking is one row of a list of them. Of its Row, it has the Line, and a Name or else a User.
type Booking struct {
	Row
	Date      time.Time // its midnight in UTC
	Site      string    // as it was typed; may be empty
	Cancelled bool
}

func recognizeBooking(heading string) Column {
	for column, headings := range bookingHeadings {
		if slices.Contains(headings, plain(heading)) {
			return column
		}
	}
	if column, _ := recognize(heading); column == Name || column == User {
		return column
	}
	return ""
}

// ReadBookings is Read for a list of bookings. Of the options it uses Ignore, Ignored and Today.
func ReadBookings(r io.Reader, o Options) (bookings []Booking, _ error) {
	t, err := readTable(r, []Column{"desktop", date, site}, func(heading string) bool { return recognizeBooking(heading) != "" })
	if err != nil {
		return nil, err
	}
	at, err := t.assignBookings(o)
	if err != nil {
		return nil, err
	}
	layouts := dateLayouts(t.column(at[date]))
	var faults []error
	for _, record := range t.records {
		b, err := t.booking(record, at, layouts)
		if err == nil {
			err = cmp.Or(b.errIfYearFirst(record.cell(at[date]), o.Today), t.errIfPassedOver(record, b, at, layouts, o))
		}
		bookings, faults = append(bookings, b), append(faults, err)
	}
	if len(bookings) == 0 {
		return nil, errors.New("no booking follows the header")
	}
	return bookings, errors.Join(faults...)
}

func (t *table) assignBookings(o Options) (map[Column]int, error) {
	at, header := map[Column]int{}, Row{Line: t.header.line}
	read := slices.DeleteFunc(slices.Clone(t.header.cells), o.ignores)
	person := slices.ContainsFunc(read, func(heading string) bool { // beside those, "Name" is a person's
		return recognizeBooking(heading) == User || recognizeBooking(heading) == Name && plain(heading) != string(Name)
	})
	for i, heading := range t.header.cells {
		column := recognizeBooking(heading)
		switch first, repeated := at[column]; {
		case o.ignores(heading):
		case column == "" || person && plain(heading) == string(Name):
			o.Ignored(heading)
		case repeated:
			return nil, header.Errorf("there are two %s columns, %.80q and %.80q: take one out, or give --ignore with its heading", column, t.header.cells[first], heading)
		default:
			at[column] = i
		}
	}
	has := func(column Column) bool { _, ok := at[column]; return ok }
	if !has(date) || !has(site) || !has(Name) && !has(User) {
		return nil, header.Errorf("the columns must include desktop or user, date and site")
	}
	return at, nil
}

func (t *table) booking(record record, at map[Column]int, layouts []string) (b Booking, err error) {
	cell := func(column Column) string {
		if i, ok := at[column]; ok {
			return record.cell(i)
		}
		return ""
	}
	b = Booking{Row: Row{Line: record.line, Name: cell(Name), User: cell(User)}, Site: cell(site)}
	b.Cancelled = slices.Contains(cancellations, gist(cell(status))) || !slices.Contains(denials, gist(cell(cancelled)))
	switch b.Date, err = parseDate(cell(date), layouts); {
	case t.errIfStray(record) != nil:
		return b, t.errIfStray(record)
	case b.Name == "" && b.User == "":
		return b, b.Errorf("the row names no desktop or user")
	case err != nil:
		return b, b.Errorf("column date: %w", err)
	case !slices.Contains(slices.Concat(denials, affirmations, cancellations), gist(cell(cancelled))):
		return b, b.Errorf("column cancelled: %.40q is neither yes nor no", cell(cancelled))
	case !b.Cancelled && !slices.Contains([]string{"", "booked", "confirmed", "active", "accepted", "approved", "reserved", "checkedin"}, gist(cell(status))):
		return b, b.Errorf("column status: %.40q is neither booked nor cancelled", cell(status))
	}
	return b, nil
}

var (
	cancellations = strings.Fields("cancel cancelled canceled deleted declined")
	affirmations  = strings.Fields("yes y true 1 x")
	denials       = append(strings.Fields("no n false 0 none -"), "")

	// Columns with these in their headings say whether a booking holds, or for how many days.
	qualifies = regexp.MustCompile(`cancel|delet|declin|recur|repeat|series`)
	counts    = regexp.MustCompile(`^(numberof)?days$`)
)

// gist is a cell's words, or else its signs, since a tick or a cross says something too.
func gist(cell string) string { return cmp.Or(plain(cell), cell) }

// errIfPassedOver refuses a row that has, in a column which is not read, what would change its booking.
func (t *table) errIfPassedOver(record record, b Booking, at map[Column]int, layouts []string, o Options) error {
	for i, heading := range t.header.cells {
		if slices.Contains(slices.Collect(maps.Values(at)), i) || o.ignores(heading) || b.Cancelled {
			continue
		}
		cell := record.cell(i)
		other, err := parseDate(cell, layouts)
		switch said := gist(cell); {
		case err == nil && other.After(b.Date), counts.MatchString(plain(heading)) && said != "" && said != "1":
			return b.Errorf("column %.80q may make this a booking of several days: give each day its own row, or give --ignore with that heading", heading)
		case slices.Contains(cancellations, said), qualifies.MatchString(plain(heading)) && !slices.Contains(denials, said):
			return b.Errorf("column %.80q may cancel or repeat this booking: say so in a column status or in more rows, or give --ignore with that heading", heading)
		}
	}
	return nil
}

// errIfYearFirst refuses a date with a short year that would be nearer to today if that came first.
func (b Booking) errIfYearFirst(cell string, today time.Time) error {
	if other, err := parseDate(cell, []string{"06/1/2", "06-Jan-2"}); err == nil && other.Sub(today).Abs() < b.Date.Sub(today).Abs() {
		return b.Errorf("column date: %.40q may have its year first or last: write it as YYYY-MM-DD", cell)
	}
	return nil
}

// dateLayouts returns the forms that a column's dates may have. Where those could have the day first or the month, the column must show which.
func dateLayouts(cells []string) []string {
	layouts := []string{"2006-1-2", "2006/1/2", "2.1.2006", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "2-Jan-06", "Jan 2, 2006", "January 2, 2006"}
	dayFirst, monthFirst := []string{"2/1/2006", "2/1/06"}, []string{"1/2/2006", "1/2/06"}
	only := func(these, others []string) bool {
		return slices.ContainsFunc(cells, func(cell string) bool {
			_, errThese := parseDate(cell, these)
			_, errOthers := parseDate(cell, others)
			return errThese == nil && errOthers != nil
		})
	}
	switch days, months := only(dayFirst, monthFirst), only(monthFirst, dayFirst); {
	case days && !months:
		return append(layouts, dayFirst...)
	case months && !days:
		return append(layouts, monthFirst...)
	}
	return layouts
}

// timeAfterDate is a time of day with no zone, which a spreadsheet may add. One with a zone may be on another date where its user is.
var timeAfterDate = regexp.MustCompile(`(?i)[ T]\d\d?:\d\d(:\d\d)?( ?[AP]M)?$`)

func parseDate(cell string, layouts []string) (time.Time, error) {
	text := timeAfterDate.ReplaceAllString(strings.Join(strings.Fields(cell), " "), "")
	for _, layout := range layouts {
		if date, err := time.Parse(layout, text); err == nil {
			return date, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is not a date that can be read in only one way: write it as YYYY-MM-DD", cell)
}
