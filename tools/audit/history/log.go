package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"sync"
)

// A Log is a file with a line for each record: its type's name, and its JSON. It is safe for concurrent use.
type Log struct {
	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer // so that few records wait for the disk
	err  error
}

// Create starts a log.
func Create(path string) (*Log, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Log{file: file, out: bufio.NewWriterSize(file, 256<<10)}, nil
}

// Add takes a record of one of the types in a History. Close returns the first error.
func (l *Log) Add(record any) {
	text, err := json.Marshal(record)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		_, err = fmt.Fprintf(l.out, "%s %s\n", reflect.TypeOf(record).Name(), text)
	}
	l.err = cmp.Or(l.err, err)
}

// Fail adds a Failure.
func (l *Log) Fail(rule Rule, desktop, format string, args ...any) {
	l.Add(Failure{Now(), rule, desktop, fmt.Sprintf(format, args...)})
}

// Close closes the file.
func (l *Log) Close() error { return errors.Join(l.err, l.out.Flush(), l.file.Close()) }

// Read reads a log. Its faults and runs are put in order of their starts.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h, lists := new(History), map[string]reflect.Value{}
	for _, list := range reflect.ValueOf(h).Elem().Fields() {
		lists[list.Type().Elem().Name()] = list
	}
	lines := bufio.NewScanner(file)
	for line := 1; lines.Scan(); line++ {
		name, text, _ := bytes.Cut(lines.Bytes(), []byte(" "))
		list, known := lists[string(name)]
		if !known {
			return nil, fmt.Errorf("%s:%d: unknown record %.40q", path, line, name)
		}
		record := reflect.New(list.Type().Elem())
		if err := json.Unmarshal(text, record.Interface()); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, line, err)
		}
		list.Set(reflect.Append(list, record.Elem()))
	}
	slices.SortFunc(h.Faults, func(a, b Fault) int { return cmp.Compare(a.From, b.From) })
	slices.SortFunc(h.Runs, func(a, b Run) int { return cmp.Compare(a.From, b.From) })
	return h, lines.Err()
}

// Text is how a record holds an error.
func Text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
