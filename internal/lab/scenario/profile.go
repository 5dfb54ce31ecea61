package scenario

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	largestNumber = 1e15 // workload.Profile.Check knows each key's own limit
	diskSizes     = 8    // in one profile, since each size needs a base image of its own
)

// A profile holds the two ends of every draw. Settings that are not drawn are in least.
type profile struct {
	least, most workload.Profile
	use         [2]UseChurn // likewise
}

// A setting is a number in a profile, under its key.
type setting struct {
	key   string
	value *float64
}

type mixSetting struct {
	key string
	mix *workload.Mix
}

func numbersOf(p *workload.Profile) []setting {
	return []setting{
		{"memory_mib", &p.MemoryMiB}, {"disk_mib", &p.DiskMiB}, {"base_data_mib", &p.BaseDataMiB}, {"overlay_mib", &p.OverlayMiB},
		{"dirty_mib_s", &p.DirtyMiBS}, {"hot_mib", &p.HotMiB}, {"hot_percent", &p.HotPercent}, {"zipf", &p.Zipf},
		{"touch_bytes", &p.TouchBytes}, {"rewrite_percent", &p.RewritePercent},
		{"disk_write_kib_s", &p.DiskWriteKiBS}, {"disk_read_kib_s", &p.DiskReadKiBS}, {"screen_kbit_s", &p.ScreenKbitS},
	}
}

func mixesOf(p *workload.Profile) []mixSetting {
	return []mixSetting{{"memory_mix", &p.MemoryMix}, {"overlay_mix", &p.OverlayMix}, {"rewrite_mix", &p.RewriteMix}}
}

func sharesOf(m *workload.Mix) []setting {
	return []setting{{"zero", &m.Zero}, {"base", &m.Base}, {"own_disk", &m.OwnDisk}, {"text", &m.Text}, {"random", &m.Random}}
}

func total(m *workload.Mix) (sum float64) {
	for _, share := range sharesOf(m) {
		sum += *share.value
	}
	return sum
}

// span reads a number or a pair into least and most, and leaves them alone if the key is missing.
func (t *table) span(key string, least, most *float64) {
	if t.get(key) == nil {
		return
	}
	ends := t.list(key)
	if _, pair := t.get(key).([]any); pair && len(ends) != 2 {
		t.fail(key, "must be a number or a pair of numbers, not %v", ends)
		return
	}
	*least, *most = t.bounded(key, ends[0], 0, largestNumber), t.bounded(key, ends[len(ends)-1], 0, largestNumber)
	if *least > *most {
		t.fail(key, "a pair must have its smaller number first, not %v", ends)
	}
}

func (t *table) spans(least, most []setting) {
	for i := range least {
		t.span(least[i].key, least[i].value, most[i].value)
	}
}

func readProfile(t *table) *profile {
	p := &profile{least: workload.Default(), most: workload.Default()}
	least, most := &p.least, &p.most
	least.OverlayMiB, most.OverlayMiB = 64, 192
	if least.Trace = t.text("trace", ""); least.Trace != "" {
		// Its disk is the recorded guest's file system, of a size that only the trace knows.
		least.OverlayMiB, most.OverlayMiB, least.DiskWriteKiBS, most.DiskWriteKiBS = 0, 0, 0, 0
		least.DiskMiB, most.DiskMiB = workload.MaxSizeMiB, workload.MaxSizeMiB
	}
	t.spans(numbersOf(least), numbersOf(most))
	if !t.has("base_data_mib") {
		least.BaseDataMiB, most.BaseDataMiB = most.DiskMiB, most.DiskMiB
	} else if least.BaseDataMiB > most.DiskMiB {
		t.fail("base_data_mib", "is more than disk_mib")
	}
	if t.has("overlay_mib") && least.OverlayMiB > most.DiskMiB {
		t.fail("overlay_mib", "is more than disk_mib")
	}
	if t.has("hot_mib") && least.HotMiB > most.MemoryMiB {
		t.fail("hot_mib", "is more than memory_mib")
	}
	for i, low := range mixesOf(least) {
		readMix(t, low.key, low.mix, mixesOf(most)[i].mix)
	}

	inUse, idle := t.sub("churn_in_use"), t.sub("churn_idle")
	inUse.churn(&p.use[0].InUse, &p.use[1].InUse)
	idle.churn(&p.use[0].Idle, &p.use[1].Idle)
	t.sub("churn_on_waking").churn(&p.use[0].Waking, &p.use[1].Waking)

	burst := t.sub("burst")
	burst.span("factor", &least.Burst.Factor, &most.Burst.Factor)
	every := burst.duration("every", time.Duration(least.Burst.Every), 0)
	length := burst.duration("length", min(time.Duration(least.Burst.Length), every), 0)
	if length == 0 {
		every = 0
	}
	least.Burst.Every, least.Burst.Length = config.Duration(every), config.Duration(length)
	least.HotDrift = config.Duration(t.duration("hot_drift", 0, 0))
	t.span("disk_write_kib", &least.DiskWriteKiB[0], &least.DiskWriteKiB[1])

	for _, end := range []float64{0, 1} {
		if bad, ok := errors.AsType[*workload.SettingError](p.at(func() float64 { return end }).Check()); ok {
			if key, inBurst := strings.CutPrefix(bad.Key, "burst."); inBurst {
				burst.fail(key, "%s", bad.Problem)
			} else {
				t.fail(key, "%s", bad.Problem)
			}
		}
	}
	return p
}

func readMix(t *table, key string, least, most *workload.Mix) {
	shares := t.sub(key)
	if !t.has(key) {
		return
	}
	*least, *most = workload.Mix{}, workload.Mix{}
	shares.spans(sharesOf(least), sharesOf(most))
	const rounding = 1 // lets three shares of 33 pass
	if total(least) > 100+rounding || total(most) < 100-rounding {
		t.fail(key, "must be percentages that add up to 100")
	}
}

func (p *profile) draw(rng *rand.Rand) workload.Profile { return p.at(rng.Float64) }

// at returns the profile whose numbers lie at the fractions that next gives, from least to most.
// It asks once for every number, pair or not, so that one stream means the same in every profile.
func (p *profile) at(next func() float64) workload.Profile {
	drawn, most := p.least, p.most
	between := func(values, ends []setting) {
		for i, s := range values {
			*s.value = min(*s.value+next()*(*ends[i].value-*s.value), *ends[i].value)
		}
	}
	between(numbersOf(&drawn), numbersOf(&most))
	step := min(math.Floor(next()*diskSizes)/(diskSizes-1), 1)
	drawn.DiskMiB = p.least.DiskMiB + step*(most.DiskMiB-p.least.DiskMiB)
	drawn.BaseDataMiB = p.least.BaseDataMiB + step*(most.BaseDataMiB-p.least.BaseDataMiB)
	between([]setting{{value: &drawn.Burst.Factor}}, []setting{{value: &most.Burst.Factor}})
	for i, m := range mixesOf(&drawn) {
		ends := mixesOf(&most)[i].mix
		between(sharesOf(m.mix), sharesOf(ends))
		if total(m.mix) == 0 {
			*m.mix = *ends
		}
		scale := 100 / total(m.mix)
		for _, share := range sharesOf(m.mix) {
			*share.value *= scale
		}
	}
	drawn.BaseDataMiB, drawn.OverlayMiB = min(drawn.BaseDataMiB, drawn.DiskMiB), min(drawn.OverlayMiB, drawn.DiskMiB)
	return drawn
}
