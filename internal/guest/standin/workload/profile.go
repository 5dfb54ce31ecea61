// Package workload is what a stand-in desktop does: its profile, the content that it
// writes, and the state that decides each touch of memory and each disk request.
// It has no clock, socket or goroutine.
package workload

import (
	"fmt"
	"math"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	kib = 1 << 10
	mib = 1 << 20

	// MinMemory is the least memory that a desktop runs in, in bytes.
	MinMemory = 16 * page.Size

	// MinServing is the least in which it is sure to have room for a user.
	MinServing = mib

	// MaxSizeMiB is the largest memory or disk that page numbers can address.
	MaxSizeMiB = 1<<24 - 1

	maxWriteKiB  = 4096
	maxRate      = 1e6
	maxTraceName = 255
)

// A Profile describes one desktop. Sizes are rounded to whole pages.
type Profile struct {
	// These shape a desktop when it boots. Changing them later has no effect.

	MemoryMiB   float64 `toml:"memory_mib"`
	DiskMiB     float64 `toml:"disk_mib"`
	BaseDataMiB float64 `toml:"base_data_mib"` // the base image is zeros beyond this; not following DiskMiB by itself
	OverlayMiB  float64 `toml:"overlay_mib"`   // written to a fresh disk at the first boot
	MemoryMix   Mix     `toml:"memory_mix"`
	DiskOff     bool    `toml:"disk_off"` // never read or write the disk, not even at boot

	// These are its behaviour, which may change while it runs.

	Trace          string          `toml:"trace"`           // if set, the tape that the desktop booted from takes the place of its touches
	DirtyMiBS      float64         `toml:"dirty_mib_s"`     // touches a second between bursts, times 4 KiB
	HotMiB         float64         `toml:"hot_mib"`         // the hot set; at most all of memory is used
	HotPercent     float64         `toml:"hot_percent"`     // of touches; the rest are uniform over memory
	Zipf           float64         `toml:"zipf"`            // skew inside the hot set, and of disk requests
	HotDrift       config.Duration `toml:"hot_drift"`       // above zero, the hot set is replaced over this period
	TouchBytes     float64         `toml:"touch_bytes"`     // contiguous random bytes that a touch writes
	RewritePercent float64         `toml:"rewrite_percent"` // of touches, which replace the whole page
	RewriteMix     Mix             `toml:"rewrite_mix"`
	Burst          Burst           `toml:"burst"`
	OverlayMix     Mix             `toml:"overlay_mix"` // for the first fill and for every later write
	DiskWriteKiBS  float64         `toml:"disk_write_kib_s"`
	DiskWriteKiB   Span            `toml:"disk_write_kib"` // drawn for each write
	DiskReadKiBS   float64         `toml:"disk_read_kib_s"`
	ScreenKbitS    float64         `toml:"screen_kbit_s"` // sent to each user who is connected to the service "screen"
}

// A Mix says what pages hold, in percentages that add up to 100.
type Mix struct {
	Zero    float64 `toml:"zero"`
	Base    float64 `toml:"base"`     // a copy of a block of the base image
	OwnDisk float64 `toml:"own_disk"` // a copy of an overlay block, as it was first filled
	Text    float64 `toml:"text"`
	Random  float64 `toml:"random"`
}

// A Burst multiplies the rate of touches by Factor for Length, at random times that are
// Every apart on average. With Every zero there are none.
type Burst struct {
	Every  config.Duration `toml:"every"`
	Length config.Duration `toml:"length"`
	Factor float64         `toml:"factor"`
}

// A Span is the least and greatest value of a uniform draw. In TOML it is a pair, or one number for both.
type Span [2]float64

// UnmarshalTOML reads a number or a pair.
func (s *Span) UnmarshalTOML(raw []byte) error {
	doc := append([]byte("v = "), raw...)
	var one struct{ V float64 }
	if config.Decode(doc, &one) == nil {
		*s = Span{one.V, one.V}
		return nil
	}
	var pair struct{ V []float64 }
	if config.Decode(doc, &pair) != nil || len(pair.V) != len(s) {
		return fmt.Errorf("%.40s is neither a number nor a pair of numbers", raw)
	}
	*s = Span(pair.V)
	return nil
}

// Default returns the profile of office work on a desktop of 256 MiB.
// Its overlay is the middle of the range that a scenario draws from, 64 to 192 MiB.
func Default() Profile {
	return Profile{
		MemoryMiB: 256, DiskMiB: 1920, BaseDataMiB: 1920, OverlayMiB: 128,
		MemoryMix:  Mix{Zero: 26, Base: 30, OwnDisk: 2, Text: 41, Random: 1},
		OverlayMix: Mix{Base: 5, Text: 45, Random: 50},
		DirtyMiBS:  144, HotMiB: 8, HotPercent: 97, Zipf: 1, TouchBytes: 8,
		RewritePercent: 0.1, RewriteMix: Mix{Text: 100},
		Burst:         Burst{Every: config.Duration(10 * time.Second), Length: config.Duration(time.Second), Factor: 4},
		DiskWriteKiBS: 84, DiskWriteKiB: Span{4, 64}, DiskReadKiBS: 16,
	}
}

// Parse reads a profile in TOML for a desktop with this much memory and disk, in bytes,
// which the text cannot override. Keys that it lacks come from Default, with the overlay
// scaled to the desktop, and the hot set and the rate of touches scaled down on a small one.
// An overlay larger than the disk is cut to fit.
func Parse(text string, memory, disk int64) (Profile, error) {
	var given Profile
	if err := config.Decode([]byte(text), &given); err != nil {
		return Profile{}, err
	}
	if given.Trace != "" {
		return Profile{}, &SettingError{"trace", "is not supported outside a scenario"}
	}
	p := Default()
	memoryMiB, diskMiB := float64(memory)/mib, float64(disk)/mib
	scale := memoryMiB / p.MemoryMiB
	p.OverlayMiB *= min(scale, diskMiB/p.DiskMiB)
	p.HotMiB *= min(scale, 1)
	p.DirtyMiBS *= min(scale, 1)
	p.BaseDataMiB = diskMiB
	if err := config.Decode([]byte(text), &p); err != nil {
		return Profile{}, err
	}
	// A mix replaces the default's, and is not merged with it.
	p.MemoryMix = given.MemoryMix.or(p.MemoryMix)
	p.OverlayMix = given.OverlayMix.or(p.OverlayMix)
	p.RewriteMix = given.RewriteMix.or(p.RewriteMix)
	p.MemoryMiB, p.DiskMiB, p.OverlayMiB = memoryMiB, diskMiB, min(p.OverlayMiB, diskMiB)
	return p, p.Check()
}

func (m Mix) or(fallback Mix) Mix {
	if m == (Mix{}) {
		return fallback
	}
	return m
}

// Behaving returns p with the behaviour of other.
func (p Profile) Behaving(other Profile) Profile {
	other.MemoryMiB, other.DiskMiB, other.BaseDataMiB, other.OverlayMiB = p.MemoryMiB, p.DiskMiB, p.BaseDataMiB, p.OverlayMiB
	other.MemoryMix, other.DiskOff = p.MemoryMix, p.DiskOff
	return other
}

// MemoryBytes returns the size of the desktop's memory.
func (p Profile) MemoryBytes() int64 { return int64(pages(p.MemoryMiB)) * page.Size }

// DiskBytes returns the size of the desktop's disk, and so of its base image.
func (p Profile) DiskBytes() int64 { return int64(pages(p.DiskMiB)) * page.Size }

// BaseBlocks returns how many blocks at the start of the base image come from Key.Base. The rest are zeros.
func (p Profile) BaseBlocks() int { return pages(min(p.BaseDataMiB, p.DiskMiB)) }

func pages(sizeMiB float64) int { return int(math.Round(sizeMiB * mib / page.Size)) }

// A SettingError is an impossible value in a profile.
type SettingError struct {
	Key     string // as in TOML, such as "hot_percent" or "burst.factor"
	Problem string
}

func (e *SettingError) Error() string { return e.Key + " " + e.Problem }

// Check returns a *SettingError for the first value that no desktop could follow, if there is one.
func (p Profile) Check() error {
	type setting struct {
		key                string
		value, least, most float64
	}
	settings := []setting{
		{"memory_mib", p.MemoryMiB, float64(MinMemory) / mib, MaxSizeMiB},
		{"disk_mib", p.DiskMiB, float64(page.Size) / mib, MaxSizeMiB},
		{"base_data_mib", p.BaseDataMiB, 0, MaxSizeMiB},
		{"overlay_mib", p.OverlayMiB, 0, p.DiskMiB},
		{"dirty_mib_s", p.DirtyMiBS, 0, maxRate},
		{"hot_mib", p.HotMiB, 0, MaxSizeMiB},
		{"hot_percent", p.HotPercent, 0, 100},
		{"zipf", p.Zipf, 0, math.MaxFloat64},
		{"touch_bytes", p.TouchBytes, 1, page.Size},
		{"rewrite_percent", p.RewritePercent, 0, 100},
		{"burst.factor", p.Burst.Factor, 0, 1000},
		{"disk_write_kib_s", p.DiskWriteKiBS, 0, maxRate},
		{"disk_write_kib", p.DiskWriteKiB[0], 1, maxWriteKiB},
		{"disk_write_kib", p.DiskWriteKiB[1], p.DiskWriteKiB[0], maxWriteKiB},
		{"disk_read_kib_s", p.DiskReadKiBS, 0, maxRate},
		{"screen_kbit_s", p.ScreenKbitS, 0, maxRate},
	}
	for _, s := range settings {
		if !(s.value >= s.least && s.value <= s.most) {
			return &SettingError{s.key, fmt.Sprintf("is %g, but must be from %.9g to %.9g", s.value, s.least, s.most)}
		}
	}
	const badMix = "must be percentages that add up to 100"
	switch {
	case !p.MemoryMix.valid():
		return &SettingError{"memory_mix", badMix}
	case !p.OverlayMix.valid():
		return &SettingError{"overlay_mix", badMix}
	case !p.RewriteMix.valid():
		return &SettingError{"rewrite_mix", badMix}
	case p.Burst.Every > 0 && (p.Burst.Length <= 0 || p.Burst.Length > p.Burst.Every):
		return &SettingError{"burst.length", "must be above zero, and no longer than burst.every"}
	case p.Trace != "" && (!filepath.IsLocal(p.Trace) || len(p.Trace) > maxTraceName):
		return &SettingError{"trace", fmt.Sprintf("must name a folder inside the folder of traces, in at most %d bytes", maxTraceName)}
	case p.ScreenKbitS > 0 && p.MemoryBytes() < MinServing:
		return &SettingError{"screen_kbit_s", "needs a desktop with at least 1 MiB of memory"}
	}
	return nil
}

func (m Mix) valid() bool {
	return min(m.Zero, m.Base, m.OwnDisk, m.Text, m.Random) >= 0 && math.Abs(m.total()-100) < 0.5
}

func (m Mix) total() float64 { return m.Zero + m.Base + m.OwnDisk + m.Text + m.Random }
