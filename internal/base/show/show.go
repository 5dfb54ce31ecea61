// Package show turns the API's values into text that people can read and terminals can trust.
package show

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Safe escapes all that could break a line, move the cursor or turn the text around.
func Safe(s string) string {
	if !strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' }) {
		return s
	}
	var b strings.Builder
	for _, r := range s {
		if unicode.IsGraphic(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}

// Line prints one safe line.
func Line(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, Safe(fmt.Sprintf(format, args...)))
}

// Table prints safe cells in columns. An empty cell shows a dash. The layout is text/tabwriter's, which is too slow for a fleet's desktops.
func Table(w io.Writer, rows [][]string) {
	const gap = 2
	text := func(cell string) string { return cmp.Or(Safe(cell), "-") }
	var widths []int // of the columns that the row before had, but for its last
	var line []byte
	for i, row := range rows {
		widths, line = widths[:min(len(widths), max(len(row)-1, 0))], line[:0]
		for column := len(widths); column < len(row)-1; column++ {
			widths = append(widths, 0)
			for j := i; j < len(rows) && column < len(rows[j])-1; j++ {
				widths[column] = max(widths[column], utf8.RuneCountInString(text(rows[j][column])))
			}
		}
		for column, cell := range row {
			cell = text(cell)
			line = append(line, cell...)
			for n := utf8.RuneCountInString(cell); column < len(widths) && n < widths[column]+gap; n++ {
				line = append(line, ' ')
			}
		}
		fmt.Fprintf(w, "%s\n", line)
	}
}

// Section prints a further table, unless it has nothing but its heading.
func Section(w io.Writer, rows [][]string) {
	if len(rows) > 1 {
		fmt.Fprintln(w)
		Table(w, rows)
	}
}

// Bytes returns a size such as "1.5 MiB".
func Bytes(n uint64) string { return humanize.IBytes(n) }

// Mbit returns bytes a second as a number of Mbit/s, with a decimal if it is small.
func Mbit(bytesPerSecond uint64) string {
	mbit := float64(bytesPerSecond) * 8 / 1e6
	if mbit < 10 {
		return fmt.Sprintf("%.1f", mbit)
	}
	return fmt.Sprintf("%.0f", mbit)
}

// Rate is Mbit with its unit.
func Rate(bytesPerSecond uint64) string { return Mbit(bytesPerSecond) + " Mbit/s" }

// Duration returns "" for nil, milliseconds up to a second, tenths of a second up to ten minutes, and above that seconds.
func Duration(d *durationpb.Duration) string {
	switch length := d.AsDuration(); {
	case d == nil:
		return ""
	case length < time.Second:
		return fmt.Sprintf("%d ms", length.Round(time.Millisecond).Milliseconds())
	case length >= 10*time.Minute:
		return length.Round(time.Second).String()
	default:
		return length.Round(100 * time.Millisecond).String()
	}
}

// Time returns "" for nil, and otherwise the local date and time.
func Time(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return t.AsTime().Local().Format(time.DateTime)
}

// State returns the word for a desktop's or a move's state, such as "running".
func State(state fmt.Stringer) string {
	name := state.String()
	return strings.ToLower(name[strings.LastIndexByte(name, '_')+1:])
}
