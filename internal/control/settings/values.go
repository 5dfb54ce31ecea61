package settings

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/xhit/go-str2duration/v2"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

type duration struct{ *config.Duration }

func (d duration) String() string { return Span(time.Duration(*d.Duration)) }

// An idleness may be given as "never", as a desktop's own may.
type idleness struct{ duration }

func (i idleness) UnmarshalText(text []byte) error {
	after, err := config.ParseSleepAfter(string(text))
	*i.Duration = config.Duration(after)
	return err
}

type retention struct{ *config.Retention }

func (r retention) String() string { return Span(time.Duration(*r.Retention)) }

// Span writes a time as the settings have it. It has days, since the manual counts in those, and never a bare "m", which a retention refuses.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	var text string
	if d >= day {
		text = fmt.Sprint(int64(d/day), "d")
	}
	if d%day != 0 || d == 0 {
		text += str2duration.String(d % day)
	}
	return strings.NewReplacer("ms", "ms", "m", "min").Replace(text)
}

type count int

func (c *count) String() string { return strconv.Itoa(int(*c)) }

func (c *count) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 10, 31)
	if err != nil {
		return fmt.Errorf("%.40q is not a whole number", text)
	}
	*c = count(n)
	return nil
}

type flag bool

func (f *flag) String() string { return strconv.FormatBool(bool(*f)) }

func (f *flag) UnmarshalText(text []byte) error {
	if *f = string(text) == "true"; !*f && string(text) != "false" {
		return fmt.Errorf("%.40q is neither true nor false", text)
	}
	return nil
}

// The words for the empty lists.
const (
	noTarget      = "none"
	systemServers = "system"
)

type targets []config.Target

func (t *targets) String() string {
	if *t == nil {
		return config.Target{Public: true}.String()
	}
	return join(*t, noTarget)
}

func (t *targets) UnmarshalText(text []byte) (err error) {
	*t, err = split(string(text), noTarget, func(entry string) (target config.Target, err error) {
		err = target.UnmarshalText([]byte(entry))
		return target, err
	})
	return err
}

type nameServers config.NameServers

func (n *nameServers) String() string { return join(*n, systemServers) }

func (n *nameServers) UnmarshalText(text []byte) (err error) {
	*n, err = split(string(text), systemServers, config.ParseNameServer)
	return err
}

func join[T fmt.Stringer](list []T, empty string) string {
	if len(list) == 0 {
		return empty
	}
	entries := make([]string, len(list))
	for i, entry := range list {
		entries[i] = entry.String()
	}
	return strings.Join(entries, ",")
}

// split reads a list with commas between its entries. It returns no nil list.
func split[T any](text, empty string, parse func(string) (T, error)) ([]T, error) {
	list := []T{}
	if strings.HasPrefix(text, "[\"") || strings.HasPrefix(text, "['") || text == "[]" {
		return nil, errors.New("write the entries with commas between them, and no brackets or quotes, or else " + empty)
	}
	if text == empty {
		return list, nil
	}
	for entry := range strings.SplitSeq(text, ",") {
		parsed, err := parse(strings.TrimSpace(entry))
		if err != nil {
			return nil, err
		}
		list = append(list, parsed)
	}
	return list, nil
}
