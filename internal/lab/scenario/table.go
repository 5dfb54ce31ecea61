package scenario

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const longestDuration = 1000 * time.Hour

// A KeyError says what is wrong with one key of a scenario.
type KeyError struct {
	Line    int
	Key     string // dotted, such as phase.move.to
	Problem string
}

func (e *KeyError) Error() string { return fmt.Sprintf("line %d: %s: %s", e.Line, e.Key, e.Problem) }

// A document collects the errors of all its tables. Reading goes on after an
// error, with the key's default in place of the bad value.
type document struct {
	lines   map[path]int
	tables  []*table
	invalid []*KeyError
}

// A table reads typed, bounded values, and remembers which keys nobody asked for.
type table struct {
	doc    *document
	at     path
	prefix string
	values map[string]any
	known  []string
}

func (d *document) table(at path, prefix string, values map[string]any) *table {
	t := &table{doc: d, at: at, prefix: prefix, values: values}
	d.tables = append(d.tables, t)
	return t
}

// err returns the first error. Unknown keys come before bad values, since a misspelt key causes those.
func (d *document) err() error {
	invalid := d.invalid
	d.invalid = nil
	for _, t := range d.tables {
		for _, key := range t.keys() {
			if !slices.Contains(t.known, key) {
				t.fail(key, "unknown key; the keys here are %s", strings.Join(t.known, ", "))
			}
		}
	}
	if all := slices.Concat(d.invalid, invalid); len(all) > 0 {
		return all[0]
	}
	return nil
}

// fail blames a key's line, or the table's own if the key is missing.
func (t *table) fail(key, format string, args ...any) {
	line, ok := t.doc.lines[t.at.key(key)]
	if !ok {
		line = t.doc.lines[t.at]
	}
	t.doc.invalid = append(t.doc.invalid, &KeyError{Line: line, Key: t.prefix + key, Problem: fmt.Sprintf(format, args...)})
}

func (t *table) keys() []string { return slices.Sorted(maps.Keys(t.values)) }

func (t *table) has(key string) bool { return t.values[key] != nil }

// get returns a key's value, or nil, and makes the key a known one.
func (t *table) get(key string) any {
	if !slices.Contains(t.known, key) {
		t.known = append(t.known, key)
	}
	return t.values[key]
}

func typed[T any](t *table, key string, fallback T, kind string) T {
	switch v := t.get(key).(type) {
	case nil:
	case T:
		return v
	default:
		t.fail(key, "must be %s, not %v", kind, v)
	}
	return fallback
}

func (t *table) text(key, fallback string) string { return typed(t, key, fallback, "a string") }

func (t *table) flag(key string, fallback bool) bool { return typed(t, key, fallback, "true or false") }

// name reads a name that the cluster can use, which is required.
func (t *table) name(key string) string {
	name := t.text(key, "")
	if err := cluster.CheckName(name); err != nil {
		t.fail(key, "%v", err)
	}
	return name
}

// oneOf reads one of the choices, of which the first is the default.
func oneOf[T ~string](t *table, key string, choices ...T) T {
	v := T(t.text(key, string(choices[0])))
	if !slices.Contains(choices, v) {
		t.fail(key, "must be one of %q, not %q", choices, v)
		return choices[0]
	}
	return v
}

// list reads a value, or a list of them, as a list.
func (t *table) list(key string) []any {
	switch v := t.get(key).(type) {
	case nil:
		return nil
	case []any:
		return v
	default:
		return []any{v}
	}
}

func (t *table) bounded(key string, v any, least, most float64) float64 {
	if whole, ok := v.(int64); ok {
		v = float64(whole)
	}
	if n, ok := v.(float64); ok && least <= n && n <= most {
		return n
	}
	if text, ok := v.(string); ok {
		v = fmt.Sprintf("the text %.40q", text)
	}
	t.fail(key, "must be a number from %v to %.0f, not %v", least, most, v)
	return least
}

func (t *table) number(key string, fallback, least, most float64) float64 {
	if v := t.get(key); v != nil {
		return t.bounded(key, v, least, most)
	}
	return fallback
}

func (t *table) count(key string, fallback, least, most int) int {
	n := t.number(key, float64(fallback), float64(least), float64(most))
	if n != math.Trunc(n) {
		t.fail(key, "must be a whole number, not %v", n)
	}
	return int(n)
}

func (t *table) millis(key string, fallback float64) time.Duration {
	return time.Duration(t.number(key, fallback, 0, 60_000) * float64(time.Millisecond))
}

func (t *table) duration(key string, fallback, least time.Duration) time.Duration {
	return t.durationWithin(key, fallback, least, longestDuration)
}

func (t *table) durationWithin(key string, fallback, least, most time.Duration) time.Duration {
	if v := t.get(key); v != nil {
		return t.boundedDuration(key, v, least, most)
	}
	return fallback
}

func (t *table) boundedDuration(key string, v any, least, most time.Duration) time.Duration {
	text, quoted := v.(string)
	d, err := time.ParseDuration(text)
	switch {
	case !quoted:
		t.fail(key, `must be a duration in quotes, such as "5s", not %v`, v)
	case err != nil || d < least || d > most:
		t.fail(key, `must be a duration from %v to %.0fh, such as "5s" or "7h30m", not %q`, least, most.Hours(), text)
	default:
		return d
	}
	return least
}

// sub returns the table under a key, which is empty if the key is missing.
func (t *table) sub(key string) *table {
	return t.doc.table(t.at.key(key), t.prefix+key+".", typed(t, key, map[string]any{}, "a table"))
}

// subs returns the array of tables under a key.
func (t *table) subs(key string) []*table {
	var tables []*table
	for i, item := range typed(t, key, []any{}, fmt.Sprintf("a list of tables, written [[%s%s]]", t.prefix, key)) {
		if values, ok := item.(map[string]any); ok {
			tables = append(tables, t.doc.table(t.at.key(key).item(i), t.prefix+key+".", values))
		} else {
			t.fail(key, "must hold tables, not %v", item)
		}
	}
	return tables
}
