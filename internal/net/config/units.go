package config

import (
	"bytes"
	"encoding"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/xhit/go-str2duration/v2"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A Duration is a time.Duration that is written with its unit, such as "250ms", "1h30m" or "7d". It is never negative.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText returns the duration with its unit.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

var minutes = regexp.MustCompile(`min(\d|$)`)

// UnmarshalText reads a duration with its unit.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := str2duration.ParseDuration(minutes.ReplaceAllString(string(text), "m$1"))
	if err != nil || parsed < 0 {
		return fmt.Errorf(`%.40q is not a duration such as "250ms", "30s", "1h30m" or "7d"`, text)
	}
	*d = Duration(parsed)
	return nil
}

// UnmarshalTOML keeps the decoder from taking a bare 30 as nanoseconds.
func (d *Duration) UnmarshalTOML(raw []byte) error { return unmarshalAsText(d, raw) }

// A Retention is a Duration for which data is kept. People write "6m" for months there, so an m must stand beside hours or seconds.
type Retention Duration

var monthsOrMinutes = regexp.MustCompile(`^[^hs]*m([^his][^hs]*)?$`)

// MarshalText returns the time with its unit.
func (r Retention) MarshalText() ([]byte, error) { return Duration(r).MarshalText() }

// UnmarshalText reads a time with its unit.
func (r *Retention) UnmarshalText(text []byte) error {
	if monthsOrMinutes.Match(text) {
		return fmt.Errorf(`%.40q could be months or minutes: write days, as in "180d", or minutes as in "6min"`, text)
	}
	return (*Duration)(r).UnmarshalText(text)
}

// UnmarshalTOML keeps the decoder from taking a bare 30 as nanoseconds.
func (r *Retention) UnmarshalTOML(raw []byte) error { return unmarshalAsText(r, raw) }

// A Size is a number of bytes that is written with a unit, such as "256MiB" or "1.5 GB", or bare. It is never negative.
// A lone letter is binary, so "2G" is what it is to QEMU and systemd.
type Size int64

// String returns the size in the largest binary unit that divides it.
func (s Size) String() string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for s != 0 && s%1024 == 0 && len(units) > 1 {
		s, units = s/1024, units[1:]
	}
	return fmt.Sprintf("%d%s", int64(s), units[0])
}

// MarshalText returns the size with its unit.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

var loneLetter = regexp.MustCompile(`(?i)[kmgtpe]$`)

var thousands = regexp.MustCompile(`^\s*[1-9]\d{0,2}\.\d{3}\D`)

// checkPoint refuses a number with a unit, such as "2.048MiB", that is a thousand times as large in some countries.
func checkPoint(text []byte) error {
	if thousands.Match(text) {
		return fmt.Errorf("the point in %.40q could mark decimals or thousands: leave it out, or write more or fewer than three decimals", text)
	}
	return nil
}

// UnmarshalText reads a size. It refuses commas, which mark decimals in some countries and thousands in others.
func (s *Size) UnmarshalText(text []byte) error {
	if err := checkPoint(text); err != nil {
		return err
	}
	parsed, err := humanize.ParseBytes(loneLetter.ReplaceAllString(string(bytes.TrimSpace(text)), "${0}iB"))
	if err != nil || parsed > math.MaxInt64 || bytes.ContainsRune(text, ',') {
		return fmt.Errorf(`%.40q is not a size such as "256MiB" or "1.5GB"`, text)
	}
	*s = Size(parsed)
	return nil
}

// UnmarshalTOML keeps the decoder from taking a bare number unchecked.
func (s *Size) UnmarshalTOML(raw []byte) error { return unmarshalAsText(s, raw) }

// ParseMemory reads the size of a desktop's memory. One that is not in whole pages, such as "2GB", is rounded up to whole MiB.
// A tiny one is refused, since "4096" is more likely meant as MiB than as bytes.
func ParseMemory(text string) (size Size, err error) {
	const least, mib = 64 << 10, 1 << 20
	if err := size.UnmarshalText([]byte(text)); err != nil {
		return 0, err
	}
	if size < least || size > page.MaxMemory-mib {
		return 0, fmt.Errorf(`%.40q must be a size with its unit, such as "512MiB", of at least %s and under 16TiB`, text, Size(least))
	}
	if page.CheckMemorySize(int64(size)) != nil {
		size += mib - size%mib
	}
	return size, nil
}

// An Mbit is a rate in Mbit/s. It is written bare, or with a unit such as "1Gbit/s", "50 Mbps" or "12.5MB/s". It is never negative.
type Mbit float64

var (
	bitRate   = regexp.MustCompile(`(?i)^([\d.]+) ?(?:([kmg])(?:bit|bit/s|(?-i:b)[p/]s)?)?$`)
	byteRate  = regexp.MustCompile(`B[p/]s$`)
	mbitsEach = map[string]float64{"": 1, "k": 1e-3, "m": 1, "g": 1e3}
)

// MarshalText returns the rate with its unit.
func (m Mbit) MarshalText() ([]byte, error) {
	text := append(strconv.AppendFloat(nil, float64(m), 'f', -1, 64), "Mbit/s"...)
	if checkPoint(text) != nil {
		text = bytes.Replace(text, []byte("M"), []byte("0M"), 1)
	}
	return text, nil
}

// UnmarshalText reads a rate.
func (m *Mbit) UnmarshalText(text []byte) error {
	if err := checkPoint(text); err != nil {
		return err
	}
	if size := Size(0); byteRate.Match(text) && size.UnmarshalText(text[:len(text)-len("/s")]) == nil {
		*m = Mbit(size) * 8 / 1e6
		return nil
	}
	if parts := bitRate.FindStringSubmatch(string(text)); parts != nil {
		if n, err := strconv.ParseFloat(parts[1], 64); err == nil {
			*m = Mbit(n * mbitsEach[strings.ToLower(parts[2])])
			return nil
		}
	}
	return fmt.Errorf(`%.40q is not a rate such as 100, "100Mbit/s" or "1Gbit/s"`, text)
}

// UnmarshalTOML keeps the decoder from taking a bare number unchecked.
func (m *Mbit) UnmarshalTOML(raw []byte) error { return unmarshalAsText(m, raw) }

// unmarshalAsText gives v a TOML value's text, quoted or not. The error carries the value's position.
func unmarshalAsText(v encoding.TextUnmarshaler, raw []byte) error {
	if err := v.UnmarshalText(bytes.ReplaceAll(bytes.Trim(raw, `"'`), []byte("_"), nil)); err != nil { // TOML may write 1_000
		return unstable.NewParserError(raw, "%v", err)
	}
	return nil
}
