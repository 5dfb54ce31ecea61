package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

const maxBytes = 16 << 20

var newlines = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// A record is a row of the file that is not blank, trimmed, and without the empty cells at its end.
type record struct {
	line  int
	cells []string
}

func (r record) cell(i int) string {
	if i < len(r.cells) {
		return r.cells[i]
	}
	return ""
}

// A table is a file's header, and the records below it.
type table struct {
	titles  []record // above the header, and as wide as a desktop's row
	header  record
	records []record
}

// readTable takes the separator under which the header has the most known headings.
func readTable(r io.Reader, required []Column, knows func(heading string) bool) (*table, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(r, textunicode.BOMOverride(textunicode.UTF8.NewDecoder())), maxBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxBytes:
		return nil, fmt.Errorf("a list of desktops or bookings is at most %s", config.Size(maxBytes))
	case bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New("this is not text: save the sheet as CSV in UTF-8")
	}
	var t table
	var rest *csv.Reader
	most, lines := 0, newlines.Replace(string(text))
	for _, separator := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(lines))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		if top, known := findHeader(reader, len(required), knows); known > most {
			t, rest, most = top, reader, known
		}
	}
	if rest == nil {
		return nil, fmt.Errorf("the file must begin with a header that has the columns %s, separated by commas, semicolons or tabs", required)
	}
	for {
		switch next, err := nextRecord(rest); {
		case errors.Is(err, io.EOF):
			return &t, nil
		case err != nil:
			return nil, err
		case len(next.cells) == 1 || !slices.Equal(next.cells, t.header.cells): // the header comes again where two files have been joined
			t.records = append(t.records, next)
		}
	}
}

// findHeader reads past any titles, and returns them and the header, with how many of its headings are known. That is 0 if there is none.
func findHeader(reader *csv.Reader, required int, knows func(string) bool) (top table, known int) {
	reader.LazyQuotes = true
	defer func() { reader.LazyQuotes = false }()
	for {
		header, err := nextRecord(reader)
		if err != nil {
			return top, 0
		}
		filled := slices.DeleteFunc(slices.Clone(header.cells), func(cell string) bool { return cell == "" })
		known := 0
		for _, cell := range filled {
			if knows(cell) {
				known++
			}
		}
		if top.header = header; known >= min(required, 2) {
			return top, known
		} else if len(filled) > 1 {
			top.titles = append(top.titles, header)
		}
	}
}

func nextRecord(reader *csv.Reader) (r record, err error) {
	for len(r.cells) == 0 {
		if r.cells, err = reader.Read(); err != nil {
			if bad, ok := errors.AsType[*csv.ParseError](err); ok {
				err = Row{Line: bad.StartLine}.Errorf("%w", bad.Err)
			}
			return r, err
		}
		for i := range r.cells {
			if line, _ := reader.FieldPos(i); swallowsRows(r.cells[i], string(reader.Comma)) {
				return r, Row{Line: line}.Errorf(`the quote (") in column %d makes one cell of the rows that follow: remove it, or if it is a ditto mark write the value out`, i+1)
			}
			r.cells[i] = strings.TrimFunc(r.cells[i], func(c rune) bool { return unicode.IsSpace(c) || unicode.Is(unicode.Cf, c) })
		}
		for len(r.cells) > 0 && r.cells[len(r.cells)-1] == "" {
			r.cells = r.cells[:len(r.cells)-1]
		}
	}
	r.line, _ = reader.FieldPos(0)
	return r, nil
}

// swallowsRows reports whether a quoted cell of several lines begins or ends with the separator, or has a further line that looks like a row.
// In prose, a space follows each separator.
func swallowsRows(cell, separator string) bool {
	lines, bare := strings.Split(cell, "\n")[1:], strings.Trim(cell, " ")
	return len(lines) > 0 && strings.Trim(bare, separator) != bare ||
		slices.ContainsFunc(lines, func(line string) bool {
			return strings.Count(line, separator)-strings.Count(line+" ", separator+" ") >= 2
		})
}

// column returns the cells under a heading that are not empty.
func (t *table) column(i int) (cells []string) {
	for _, r := range t.records {
		if cell := r.cell(i); cell != "" {
			cells = append(cells, cell)
		}
	}
	return cells
}

// errIfStray refuses a record that has a cell under no heading.
func (t *table) errIfStray(r record) error {
	for i, cell := range r.cells {
		if cell != "" && t.header.cell(i) == "" {
			return Row{Line: r.line}.Errorf("%.80q is in column %d, which has no heading", cell, i+1)
		}
	}
	return nil
}
