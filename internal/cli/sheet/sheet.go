// Package sheet reads a list of desktops from a CSV file, as a spreadsheet saves it.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const maxBytes = 16 << 20

var (
	required = []string{"name", "home", "work"}
	known    = slices.Concat(required, []string{"user", "image", "memory"})

	newlines = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	spacing  = strings.NewReplacer(" ", "", "_", "", "-", "")
	synonyms = map[string]string{"desktop": "name", "homesite": "home", "worksite": "work"}
)

// A Row describes one desktop. User, Image and Memory are zero where the file leaves them out.
type Row struct {
	Line                          int
	Name, Home, Work, User, Image string
	Memory                        config.Size
}

// Errorf returns an error that names the row's line.
func (r Row) Errorf(format string, args ...any) error {
	return fmt.Errorf("line %d: %w", r.Line, fmt.Errorf(format, args...))
}

// Read returns every row, or else an error that joins one for each bad row.
// The text is UTF-8, or UTF-16 with a byte order mark. Read tells ignore of each heading that it does not know.
func Read(r io.Reader, ignore func(heading string)) ([]Row, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder())), maxBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxBytes:
		return nil, fmt.Errorf("a list of desktops is at most %s", config.Size(maxBytes))
	case bytes.IndexByte(text, 0) >= 0:
		return nil, errors.New("this is not text: save the sheet as CSV in UTF-8")
	}
	t, err := open(newlines.Replace(string(text)), ignore)
	if err != nil {
		return nil, err
	}
	var rows []Row
	var faults []error
	lines := map[string]int{}
	for {
		cells, line, err := t.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, errors.Join(append(faults, err)...)
		}
		row, err := t.row(cells, line)
		if first, repeated := lines[row.Name]; err == nil && repeated {
			err = row.Errorf("desktop %s is also on line %d", row.Name, first)
		}
		if err != nil {
			faults = append(faults, err)
			continue
		}
		rows, lines[row.Name] = append(rows, row), line
	}
	if len(faults) > 0 {
		return nil, errors.Join(faults...)
	}
	if len(rows) == 0 {
		return nil, errors.New("no desktop follows the header")
	}
	return rows, nil
}

type table struct {
	*csv.Reader
	columns []string // empty where a column has no heading
}

// open reads up to the header, which is the first row with several cells. The separator is the one that gives it a known column.
func open(text string, ignore func(string)) (*table, error) {
	for _, separator := range ",;\t" {
		t := &table{Reader: csv.NewReader(strings.NewReader(text))}
		t.Comma, t.FieldsPerRecord, t.TrimLeadingSpace = separator, -1, separator != '\t'
		cells, line, err := t.next()
		for err == nil && len(cells) == 1 {
			cells, line, err = t.next()
		}
		for _, cell := range cells {
			column := spacing.Replace(strings.ToLower(cell))
			if synonym, ok := synonyms[column]; ok {
				column = synonym
			}
			t.columns = append(t.columns, column)
		}
		if slices.ContainsFunc(t.columns, func(c string) bool { return slices.Contains(known, c) }) {
			return t, t.checkHeader(cells, Row{Line: line}, ignore)
		}
	}
	return nil, errors.New("the file must begin with a header such as name,home,work, separated by commas, semicolons or tabs")
}

func (t *table) checkHeader(cells []string, header Row, ignore func(string)) error {
	for i, column := range t.columns {
		switch {
		case column == "":
		case !slices.Contains(known, column):
			ignore(cells[i])
		case slices.Index(t.columns, column) < i:
			return header.Errorf("there are two %s columns", column)
		}
	}
	for _, column := range required {
		if !slices.Contains(t.columns, column) {
			return header.Errorf("there is no %s column", column)
		}
	}
	return nil
}

// next returns the next row that is not blank, trimmed, and without the empty cells at its end.
func (t *table) next() (cells []string, line int, err error) {
	for len(cells) == 0 {
		if cells, err = t.Read(); err != nil {
			if bad, ok := errors.AsType[*csv.ParseError](err); ok {
				err = Row{Line: bad.StartLine}.Errorf("%w", bad.Err)
			}
			return nil, 0, err
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
	}
	line, _ = t.FieldPos(0)
	return cells, line, nil
}

func (t *table) row(cells []string, line int) (Row, error) {
	values := map[string]string{}
	for i, cell := range cells {
		if i < len(t.columns) && t.columns[i] != "" {
			values[t.columns[i]] = cell
		} else if cell != "" {
			return Row{}, Row{Line: line}.Errorf("%.80q is in column %d, which has no heading", cell, i+1)
		}
	}
	r := Row{Line: line, Name: values["name"], Home: values["home"], Work: values["work"], User: values["user"], Image: values["image"]}
	for _, column := range known {
		var err error
		switch value := values[column]; {
		case value == "" && slices.Contains(required, column):
			err = errors.New("the cell is empty")
		case value == "":
		case column == "memory":
			r.Memory, err = config.ParseMemory(value)
		default:
			err = cluster.CheckName(value)
		}
		if err != nil {
			return r, r.Errorf("column %s: %w", column, err)
		}
	}
	return r, nil
}
