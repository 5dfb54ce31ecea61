package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	maxSites    = 250
	maxNodes    = 250 // in a site
	maxDesktops = 1_000_000
	maxRepeat   = 100_000
	maxMbit     = 100_000
	maxSkew     = 1e6
)

// Load reads a scenario file. A scenario with no name takes the file's.
func Load(file string) (*Scenario, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))
	}
	return s, nil
}

// A parser holds the names that later tables refer to.
type parser struct {
	Scenario
	sites    map[string][]cluster.Site
	profiles map[string]*profile
	habits   map[string]*Habit
	groups   map[string]*Group
}

// Parse reads a scenario. In well-formed TOML, an unknown key or an impossible value gives a *KeyError.
func Parse(data []byte) (*Scenario, error) {
	var values map[string]any
	if err := config.Decode(data, &values); err != nil {
		return nil, err
	}
	doc := &document{lines: indexLines(data)}
	p := parser{sites: map[string][]cluster.Site{}, profiles: map[string]*profile{}, habits: map[string]*Habit{}, groups: map[string]*Group{}}
	p.read(doc.table("", "", values))
	if err := doc.err(); err != nil {
		return nil, err
	}
	return &p.Scenario, nil
}

func (p *parser) read(t *table) {
	p.Name = t.text("name", "")
	p.Seed = typed(t, "seed", int64(1), "a whole number")
	p.FailoverAfter = t.duration("failover_after", 3*time.Second, time.Millisecond)
	p.TimeScale = t.number("time_scale", 1, config.MinTimeScale, config.MaxTimeScale)

	for _, site := range t.subs("site") {
		p.readSite(site)
	}
	if len(p.Sites) == 0 {
		t.fail("site", "a scenario needs at least one [[site]]")
	}
	if calendar := t.sub("calendar"); t.has("calendar") {
		p.Calendar = readCalendar(calendar)
	}
	profiles, habits := t.sub("profile"), t.sub("habit")
	for _, name := range profiles.keys() {
		profile := profiles.sub(name)
		p.profiles[name] = readProfile(profile)
		p.needCalendar(profile, "churn_in_use", "churn_idle", "churn_on_waking")
	}
	p.needCalendar(t, "habit", "event")
	for _, name := range habits.keys() {
		p.habits[name] = p.readHabit(habits.sub(name))
	}
	for _, group := range t.subs("group") {
		p.readGroup(group)
	}
	for _, phase := range t.subs("phase") {
		p.readPhase(phase)
	}
	if events := t.subs("event"); p.Calendar != nil {
		p.completeCalendar(t, events)
	} else {
		for _, event := range events {
			event.known = event.keys()
		}
	}
}

func (p *parser) readSite(t *table) {
	name, count := t.name("name"), t.count("count", 1, 1, maxSites)
	site := Site{
		Nodes:       t.count("nodes", cluster.MinNodes, cluster.MinNodes, maxNodes),
		UplinkMbit:  t.number("uplink_mbit", 100, 0.01, maxMbit),
		Queue:       t.millis("queue_ms", 50),
		Delay:       t.millis("delay_ms", 10),
		Jitter:      t.millis("jitter_ms", 0),
		LossPercent: t.number("loss_percent", 0, 0, 100),
		LossBurst:   t.number("loss_burst", 1, 1, 1_000_000),
		OtherMbit:   t.number("other_mbit", 0, 0, maxMbit),
		Images:      oneOf(t, "images", AllImages, StaleImages, CorruptImages, NoImages),
	}
	site.DownlinkMbit = t.number("downlink_mbit", site.UplinkMbit, 0.01, maxMbit)
	if site.OtherMbit >= min(site.UplinkMbit, site.DownlinkMbit) {
		t.fail("other_mbit", "must be less than uplink_mbit and downlink_mbit")
	}
	if len(p.Sites)+count > maxSites {
		t.fail("count", "the lab holds at most %d sites", maxSites)
		return
	}
	define := func(name string, sites ...cluster.Site) {
		if err := cluster.CheckName(name); err != nil {
			t.fail("name", "%v", err)
		} else if p.sites[name] != nil {
			t.fail("name", "there is already a site named %q", name)
		}
		p.sites[name] = sites
	}
	var all []cluster.Site
	for i := range count {
		site.Name = cluster.Site(name)
		if count > 1 {
			site.Name = cluster.Site(fmt.Sprintf("%s-%d", name, i+1))
			define(string(site.Name), site.Name)
		}
		all, p.Sites = append(all, site.Name), append(p.Sites, site)
	}
	define(name, all...)
}

// places reads a name or a list of names, and returns the sites that they cover, in order.
func (p *parser) places(t *table, key string, words map[string]cluster.Site) []cluster.Site {
	var sites []cluster.Site
	for _, item := range t.list(key) {
		name, _ := item.(string)
		switch {
		case words[name] != "":
			sites = append(sites, words[name])
		case p.sites[name] != nil:
			sites = append(sites, p.sites[name]...)
		default:
			t.fail(key, "there is no site named %#v", item)
		}
	}
	if len(sites) == 0 {
		t.fail(key, "must name a site")
	}
	return sites
}

func lookUp[T any](t *table, key, kind string, defined map[string]*T) *T {
	name := t.text(key, "")
	if name == "" {
		t.fail(key, "must name a %s", kind)
	} else if defined[name] == nil {
		t.fail(key, "there is no %s named %q", kind, name)
	}
	return defined[name]
}

func (p *parser) readGroup(t *table) {
	g := &Group{Name: t.name("name"), Count: t.count("count", 1, 0, maxDesktops), Sites: p.places(t, "site", nil)}
	if t.get("profile") == nil {
		g.profile = readProfile(t.sub("profile"))
	} else {
		g.profile = lookUp(t, "profile", "profile", p.profiles)
	}
	if t.get("habit") != nil {
		g.Habit = lookUp(t, "habit", "habit", p.habits)
	}
	p.needCalendar(t, "sleep_after")
	if t.get("sleep_after") != nil {
		g.SleepAfter = t.durationWithin("sleep_after", 0, time.Second, longestCalendar)
	}
	if p.groups[g.Name] != nil {
		t.fail("name", "there is already a group named %q", g.Name)
	}
	p.groups[g.Name], p.Groups = g, append(p.Groups, g)
}

func (p *parser) readPhase(t *table) {
	phase := &Phase{
		Name:     t.text("name", fmt.Sprintf("phase-%d", len(p.Phases)+1)),
		Length:   t.duration("length", 0, 0),
		Repeat:   t.count("repeat", 1, 1, maxRepeat),
		Shaped:   t.flag("shaped", true),
		Measured: t.flag("measured", true),
		Deadline: t.duration("deadline", 10*time.Minute, time.Millisecond),
		profiles: map[*Group]*profile{},
	}
	profiles := t.sub("profiles")
	for _, group := range profiles.keys() {
		if p.groups[group] == nil {
			profiles.fail(group, "there is no group named %q", group)
		}
		g, next := p.groups[group], lookUp(profiles, group, "profile", p.profiles)
		if g != nil && g.profile != nil && next != nil && next.least.Trace != "" && next.least.Trace != g.profile.least.Trace {
			profiles.fail(group, "its desktops did not boot from the trace %q", next.least.Trace)
		}
		phase.profiles[g] = next
	}
	for _, churn := range t.subs("churn") {
		phase.Churns = append(phase.Churns, p.readChurn(churn))
	}
	for _, move := range t.subs("move") {
		phase.Moves = append(phase.Moves, p.readMove(move))
	}
	for _, fault := range t.subs("fault") {
		phase.Faults = append(phase.Faults, p.readFault(fault))
	}
	for _, event := range t.subs("event") {
		phase.Events = append(phase.Events, p.readPhaseEvent(event))
	}
	if len(phase.Faults) > 0 && len(phase.Events) > 0 {
		t.fail("event", "a phase has either faults, which take turns, or events, which may overlap")
	}
	p.Phases = append(p.Phases, phase)
}

func (p *parser) readChurn(t *table) Churn {
	c := Churn{
		Group:            lookUp(t, "group", "group", p.groups),
		MemoryPercent:    t.number("memory_percent", 0, 0, 100),
		OverlayPercent:   t.number("overlay_percent", 0, 0, 100),
		Over:             t.duration("over", 0, 0),
		RecurringPercent: t.number("recurring_percent", 0, 0, 100),
	}
	if c.RecurringPercent > 0 && c.Over == 0 {
		t.fail("recurring_percent", "needs over, the span in which the writes recur")
	}
	return c
}

func (p *parser) readMove(t *table) *Move {
	m := &Move{
		Notice:     t.duration("notice", 0, 0),
		Group:      lookUp(t, "group", "group", p.groups),
		Percent:    t.number("percent", 100, 0, 100),
		To:         p.places(t, "to", map[string]cluster.Site{"previous": Previous, "home": Home}),
		SiteZipf:   t.number("site_zipf", 0, 0, maxSkew),
		Sticky:     t.flag("sticky", true),
		At:         t.duration("at", 0, 0),
		Over:       t.duration("over", 0, 0),
		Expect:     oneOf(t, "expect", "arrive", "refuse", "either"),
		WrongHints: t.number("wrong_hints", 0, 0, maxSites),
	}
	if m.WrongHints > 0 && len(p.Sites) < 3 {
		t.fail("wrong_hints", "needs a third site, besides the two ends of a move")
	}
	return m
}

func (p *parser) readFault(t *table) *Fault {
	f := &Fault{
		Kind:  oneOf(t, "kind", slices.Concat(nodeKinds, linkKinds)...),
		For:   t.duration("for", 5*time.Second, 0),
		Every: t.duration("every", 0, 0),
		Mbit:  t.number("mbit", 10, 0.001, maxMbit),
		Sync:  t.millis("sync_ms", 300),
	}
	when := t.text("when", string(Cutover))
	if slices.Contains([]Stage{Precopy, Cutover, AfterCutover}, Stage(when)) {
		f.Stage = Stage(when)
	} else if at, err := time.ParseDuration(when); err == nil && at >= 0 && at <= longestDuration {
		f.At = at
	} else {
		t.fail("when", `must be a time in the phase such as "5s", or %q, %q or %q, not %q`, Precopy, Cutover, AfterCutover, when)
	}

	target := t.text("target", string(Source))
	if slices.Contains([]Role{Source, Destination, SourcePeer, DestinationPeer}, Role(target)) {
		f.Role = Role(target)
	} else if f.Sites, f.Nodes = p.target(target); f.Nodes == nil {
		t.fail("target", "%q is not source, destination, source-peer, destination-peer, any, or a site or a node (SITE/1) of this scenario", target)
	}
	return f
}

// target returns the sites that a fault's target names, and the nodes among which it chooses. There are no nodes if the name is unknown.
func (p *parser) target(name string) ([]cluster.Site, []cluster.Node) {
	switch everywhere := p.Nodes(nil); {
	case name == "any":
		return nil, everywhere
	case p.sites[name] != nil:
		return p.sites[name], p.Nodes(p.sites[name])
	case slices.Contains(everywhere, cluster.Node(name)):
		return []cluster.Site{cluster.Node(name).Site()}, []cluster.Node{cluster.Node(name)}
	}
	return nil, nil
}

// Nodes lists the nodes of some sites, or of all if none is given.
func (s *Scenario) Nodes(among []cluster.Site) []cluster.Node {
	var nodes []cluster.Node
	for _, site := range s.Sites {
		if among == nil || slices.Contains(among, site.Name) {
			for i := range site.Nodes {
				nodes = append(nodes, cluster.Node(fmt.Sprintf("%s/%d", site.Name, i+1)))
			}
		}
	}
	return nodes
}
