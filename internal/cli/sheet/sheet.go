// Package sheet reads a list of desktops or of bookings from a CSV file, as a spreadsheet saves it.
package sheet

import (
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A Row describes one desktop. Its fields are zero where the file leaves them out.
type Row struct {
	Line                                 int
	Name, Home, Work, User, Image, Guest string
	Memory                               config.Size
	CPUs                                 int
	SSHKeys                              string // a line each
	LeavesHome, LeavesWork               TimeOfDay
	Days                                 travel.Weekdays // by the date in the sheet's own zone
	SleepAfter                           *time.Duration  // zero for never
}

// Errorf returns an error that names the row's line.
func (r Row) Errorf(format string, args ...any) error {
	return fmt.Errorf("line %d: %w", r.Line, fmt.Errorf(format, args...))
}

// Options say which of a sheet's columns matter.
type Options struct {
	// Required columns must be there, and filled in every row.
	Required []Column

	// OnlyRequired leaves every other column unread, and lets a row's cells be empty.
	OnlyRequired bool

	// Ignore has headings to pass over, whatever they look like.
	Ignore []string

	// Ignored is told of each other heading that is passed over, unless OnlyRequired is set.
	Ignored func(heading string)

	// Today tells which part of a short date is likely to be the year.
	Today time.Time
}

func (o Options) ignores(heading string) bool {
	return heading == "" || slices.ContainsFunc(o.Ignore, func(h string) bool { return strings.EqualFold(h, heading) })
}

// Read returns every row, or else an error that joins one for each bad row.
// The text is UTF-8, or UTF-16 with a byte order mark.
func Read(r io.Reader, o Options) ([]Row, error) {
	t, err := readTable(r, o.Required, func(heading string) bool {
		column, _ := recognize(heading)
		return column != ""
	})
	if err != nil {
		return nil, err
	}
	at, err := t.assign(o)
	if err != nil {
		return nil, err
	}
	for _, title := range t.titles {
		fitting := slices.DeleteFunc(slices.Clone(o.Required), func(c Column) bool { return title.cell(at[c]) == "" || new(Row).set(c, title.cell(at[c]), "") != nil })
		if 2*len(fitting) > len(o.Required) {
			return nil, Row{Line: title.line}.Errorf("this could be a desktop's row, and the file must begin with a header: move it below line %d, or remove it", t.header.line)
		}
	}
	var rows []Row
	var faults []error
	named := map[string]Row{}
	for _, record := range t.records {
		row, err := t.row(record, at, o)
		if first, repeated := named[cluster.Fold(row.Name)]; err == nil && repeated && row.Name != "" {
			err = row.Errorf("desktop %s is also on line %d", row.Name, first.Line)
		}
		if err != nil {
			faults = append(faults, err)
			continue
		}
		rows, named[cluster.Fold(row.Name)] = append(rows, row), row
	}
	if len(faults) > 0 {
		return nil, errors.Join(faults...)
	}
	if len(rows) == 0 {
		return nil, errors.New("no desktop follows the header")
	}
	return rows, nil
}

func (t *table) row(record record, at map[Column]int, o Options) (Row, error) {
	r := Row{Line: record.line}
	if err := t.errIfStray(record); err != nil {
		return r, err
	}
	for _, m := range meanings {
		i, ok := at[m.column]
		var err error
		switch cell := record.cell(i); {
		case ok && cell != "":
			_, unit := recognize(t.header.cells[i])
			err = r.set(m.column, cell, unit)
		case ok && !o.OnlyRequired && slices.Contains(o.Required, m.column):
			err = errors.New("the cell is empty")
		}
		if err != nil {
			return r, r.Errorf("column %s: %w", m.column, err)
		}
	}
	return r, nil
}

var bareNumber = regexp.MustCompile(`^[\d.]+$`)

// set reads a cell that is not empty. unit is that of a bare number of memory, if the heading has one.
func (r *Row) set(column Column, cell, unit string) (err error) {
	switch column {
	case Memory:
		if bareNumber.MatchString(cell) {
			cell += unit
		}
		r.Memory, err = config.ParseMemory(strings.Join(strings.Fields(cell), " "))
		return err
	case CPUs:
		n, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64) // a spreadsheet may add decimals
		if err != nil || n < 1 || n > math.MaxInt16 || n != math.Trunc(n) {
			return fmt.Errorf("%.40q is not a number of processors, such as 4", cell)
		}
		r.CPUs = int(n)
		return nil
	case SSHKey:
		keys, err := qemu.ParseSSHKeys([]byte(cell))
		r.SSHKeys = strings.Join(keys, "\n")
		return err
	case LeavesHome:
		r.LeavesHome, err = parseTimeOfDay(cell)
		return err
	case LeavesWork:
		r.LeavesWork, err = parseTimeOfDay(cell)
		return err
	case Days:
		r.Days, err = parseWeekdays(cell)
		return err
	case SleepAfter:
		after, err := config.ParseSleepAfter(spacedUnit.ReplaceAllString(cell, "$1"))
		r.SleepAfter = &after
		return err
	case Guest:
		if r.Guest = plain(cell); r.Guest != qemu.Command && r.Guest != standin.Command {
			return fmt.Errorf("%.40q is neither %s nor %s", cell, standin.Command, qemu.Command)
		}
		return nil
	case User:
		r.User = cell
		return cluster.CheckUser(cell)
	}
	*map[Column]*string{Name: &r.Name, Home: &r.Home, Work: &r.Work, Image: &r.Image}[column] = cell
	return cluster.CheckName(cell)
}

// spacedUnit finds the spaces that a time may have. One between two numbers would make 130 minutes of "1 30m".
var spacedUnit = regexp.MustCompile(` *(\pL) *`)
