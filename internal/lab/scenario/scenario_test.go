package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// world takes up lines 1 to 10.
const world = `[[site]]
name = "north"
count = 3
[[site]]
name = "town"
[[group]]
name = "users"
count = 100
site = "north"
profile = "p"
`

func plan(t require.TestingT, text string) *Plan {
	s, err := Parse([]byte(text))
	require.NoError(t, err)
	return s.Plan()
}

func TestShippedScenarios(t *testing.T) {
	for name, want := range map[string]int{
		"first-move": 3, "faults": 204, "rush-hour": 120, "thirty": 31, "freeze": 240, "true-size": 3, "northlake": 3000,
		"whole-rush": 1050, "capacity": 1040, "peak-faults": 1430,
		"day": 262, "day-crowded": 328, "day-churned": 262, "day-lifelike": 262, "rush-wiped": 120, "rush-killed": 120, "stampede": 1500,
	} {
		s, err := Load(filepath.Join("../../../scenarios", name+".toml"))
		require.NoError(t, err)
		p, measured := s.Plan(), 0
		for _, phase := range p.Phases {
			for repeat := range phase.Repeat {
				if phase.Measured {
					measured += len(p.Requests(phase, repeat))
				}
			}
		}
		require.Equal(t, want, measured, name)
	}
}

func TestDefaults(t *testing.T) {
	p := plan(t, world+"[profile.p]\n[[phase]]\nmove = [{group = 'users', to = 'town'}]\nfault = [{}]")
	require.Equal(t, int64(1), p.Seed)
	require.Equal(t, 3*time.Second, p.FailoverAfter)
	require.Equal(t, Site{Name: "north-2", Nodes: 3, UplinkMbit: 100, DownlinkMbit: 100, Queue: 50 * time.Millisecond, Delay: 10 * time.Millisecond, LossBurst: 1, Images: AllImages}, p.Sites[1])
	phase := p.Phases[0]
	require.True(t, phase.Shaped && phase.Measured)
	require.Equal(t, 10*time.Minute, phase.Deadline)
	require.Equal(t, &Move{Group: p.Groups[0], Percent: 100, To: []cluster.Site{"town"}, Sticky: true, Expect: "arrive"}, phase.Moves[0])
	require.Equal(t, &Fault{Kind: Kill, Role: Source, Stage: Cutover, For: 5 * time.Second, Mbit: 10, Sync: 300 * time.Millisecond}, phase.Faults[0])

	d, want := p.Desktops[4], workload.Default()
	require.Equal(t, "users-5", d.Name)
	require.NotContains(t, d.ID, "users")
	require.Equal(t, cluster.Site("north-2"), d.Home)
	require.InDelta(t, 128, d.Profile.OverlayMiB, 64)
	want.OverlayMiB = d.Profile.OverlayMiB
	require.Equal(t, want, d.Profile)
}

// example returns the first on a page of the docs.
func example(t *testing.T, name string) string {
	page, err := os.ReadFile("../../../docs/dev/" + name + ".md")
	require.NoError(t, err)
	_, text, _ := strings.Cut(string(page), "```toml\n")
	text, _, _ = strings.Cut(text, "```")
	return text
}

// The reference's example must stay a scenario, and the values that it shows must be the defaults.
func TestDocumentedDefaults(t *testing.T) {
	require.Equal(t, plan(t, `name = "example"
site = [{name = "north"}, {name = "downtown"}]
group = [{name = "commuters", site = "north"}]
phase = [{name = "rush", churn = [{group = "commuters"}], move = [{group = "commuters", to = "downtown"}], fault = [{}]}]
`).Desktops[0].Profile, plan(t, example(t, "scenarios")).Desktops[0].Profile)
}

func TestProfileForms(t *testing.T) {
	p := plan(t, world+`[profile.p]
memory_mib = [0.5, 2]
disk_mib = 32
touch_bytes = 8.5
disk_write_kib = [8, 16]
rewrite_mix = { text = [10, 90], random = [10, 90] }
memory_mix.zero = 100
burst = { factor = [2, 3] }
[profile.night]
dirty_mib_s = 0
burst = { every = "0s" }
[[phase]]
profiles = { users = "night" }
`)
	sizes := map[float64]bool{}
	switches := p.Switches(p.Phases[0])
	for _, d := range p.Desktops {
		got := d.Profile
		require.NoError(t, got.Check())
		sizes[got.MemoryMiB] = true
		require.InDelta(t, 1.25, got.MemoryMiB, 0.75)
		require.Equal(t, []float64{32, 32, 8.5}, []float64{got.BaseDataMiB, got.OverlayMiB, got.TouchBytes})
		require.Equal(t, workload.Span{8, 16}, got.DiskWriteKiB)
		require.Equal(t, workload.Mix{Zero: 100}, got.MemoryMix)
		require.InDelta(t, 100, got.RewriteMix.Text+got.RewriteMix.Random, 1e-9)
		require.Equal(t, config.Duration(10*time.Second), got.Burst.Every)
		require.InDelta(t, 2.5, got.Burst.Factor, 0.5)
		require.Zero(t, switches[d].DirtyMiBS)
		require.Equal(t, got.MemoryMiB, switches[d].MemoryMiB)
	}
	require.Len(t, sizes, 100)
}

func TestErrorsNameKeyAndLine(t *testing.T) {
	const phase = "[profile.p]\n[[phase]]\n"
	for text, want := range map[string]string{
		"[profile.p]\nmemroy_mib = 1":                              "line 12: profile.p.memroy_mib: unknown key",
		"[profile.p]\nhot_percent = [50, 101]":                     "line 12: profile.p.hot_percent: is 101",
		"[profile.p]\nzipf = [2, 1]":                               "line 12: profile.p.zipf: a pair",
		"[profile.p]\nzipf = [1, 2, 3]":                            "line 12: profile.p.zipf: must be a number or a pair",
		"[profile.p]\nzipf = nan":                                  "line 12: profile.p.zipf: must be a number",
		"[profile.p]\n\noverlay_mib = 4000":                        "line 13: profile.p.overlay_mib: is more than disk_mib",
		"[profile.p]\nmemory_mix = { zero = 50 }":                  "line 12: profile.p.memory_mix: must be percentages",
		"[profile.p]\n[profile.p.memory_mix]\nzero = 100\nfoo = 1": "line 14: profile.p.memory_mix.foo: unknown key",
		"[profile.p]\nburst = { length = '1m' }":                   "line 12: profile.p.burst.length:",
		"[profile.p]\ntrace = '../x'":                              "line 12: profile.p.trace: must name a folder",
		"[profile.p]\nscreen_kbit_s = 100\nmemory_mib = 0.5":       "line 12: profile.p.screen_kbit_s: needs a desktop",
		"[profile.q]": `line 10: group.profile: there is no profile named "p"`,
		"[profile.p]\n[[site]]\nname = 'x'\nnodes = 2":                              "line 14: site.nodes: must be a number from 3",
		"[profile.p]\n[[site]]\nname = 'north-1'":                                   "line 13: site.name: there is already",
		"[profile.p]\n[[site]]\nnodes = 3":                                          "line 12: site.name:",
		"[profile.p]\n[[site]]\nname = 'x'\nimages = 'some'":                        "line 14: site.images: must be one of",
		phase + "length = 5":                                                        "line 13: phase.length: must be a duration",
		phase + "repeat = 1.5":                                                      "line 13: phase.repeat: must be a whole number",
		phase + "profiles = { nobody = 'p' }":                                       "line 13: phase.profiles.nobody: there is no group",
		phase + "[[phase]]\n[[phase.fault]]\n[[phase.fault]]\nwhen = 'soon'":        "line 16: phase.fault.when:",
		phase + "fault = [{ target = 'town/4' }]":                                   "line 13: phase.fault.target:",
		phase + "move = [\n{ group = 'users', to = 'town' },\n{ group = 'users' }]": "line 15: phase.move.to: must name a site",
		phase + "move = [{ group = 'users', to = ['town', 'moon'] }]":               `line 13: phase.move.to: there is no site named "moon"`,
		phase + "move = [{ group = 'users', to = 'town', notice = '-1s' }]":         "line 13: phase.move.notice",
		phase + "churn = [{ group = 'users', recurring_percent = 5 }]":              "line 13: phase.churn.recurring_percent",
		phase + "length = ":                                                         "line 13:",
	} {
		_, err := Parse([]byte("\uFEFF" + strings.ReplaceAll(world+text, "\n", "\r\n")))
		require.ErrorContains(t, err, want)
	}
}

func TestRequests(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := plan(t, world+`[profile.p]
[[phase]]
move = [{ group = "users", to = ["town", "north"], site_zipf = 3, at = "1s", over = "2s" }]
[[phase]]
move = [{ group = "users", to = ["town", "north"], site_zipf = 3, percent = 25 }]
[[phase]]
move = [{ group = "users", to = "home" }]
`)
		p.Seed = rapid.Int64().Draw(t, "seed")
		first, chosen, toTown := p.Requests(p.Phases[0], 0), map[*Desktop]cluster.Site{}, 0
		require.Equal(t, first, p.Requests(p.Phases[0], 0))
		require.NotEqual(t, first, p.Requests(p.Phases[0], 1))
		for _, r := range first {
			require.InDelta(t, 2*time.Second, r.At, float64(time.Second))
			if chosen[r.Desktop] = r.To; r.To == "town" {
				toTown++
			}
		}
		require.Len(t, chosen, 100)
		require.Greater(t, toTown, 55)

		second := p.Requests(p.Phases[1], 0)
		require.Len(t, second, 25)
		for _, r := range second {
			require.Equal(t, chosen[r.Desktop], r.To)
		}
		for _, r := range p.Requests(p.Phases[2], 0) {
			require.Equal(t, r.Desktop.Home, r.To)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(world + "[profile.p]\nmemory_mix = {zero = [0, 100]}\n[[phase]]\nmove = [{group = 'users', to = 'home'}]\nfault = [{target = 'any'}]")
	f.Add(week + "[habit.h]\noffice = 'town'\narrive = ['1h', '2h']\n[[event]]\nkind = 'patch'\ntarget = 'users'\nmib = 1\npublished = '1h'")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse([]byte(text))
		if err != nil {
			require.Contains(t, err.Error(), "line ")
			return
		}
		for _, g := range s.Groups {
			require.NoError(t, g.profile.draw(s.Rand()).Check())
		}
	})
}
