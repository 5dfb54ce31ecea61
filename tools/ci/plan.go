package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

const (
	e2e   = "./internal/lab/e2e"
	sim   = "./internal/lab/sim"
	audit = "./tools/audit"
	spec  = "./spec"

	// buildsAhead is the test that builds what the others of its package run.
	buildsAhead = "^TestAllThatOtherTestsRunBuilds$"

	// On a tmpfs a sync does nothing, so these real clusters run on the real disk too.
	onRealDisk = "StoredFormat|OldOrEmptyDisks|CrashedDaemon|DeadNodesDesktop"
)

var (
	// compiling are the packages whose external tests run the compiler, and judge no time.
	compiling = []string{"./internal", "./packaging", spec}

	// plodding are the packages that keep a core or two busy for minutes under the race detector.
	plodding = []string{"./internal/lab/day", "./internal/control/consensus"}

	// The scripts of tsc's projects have JSDoc types.
	scripts = []string{"internal/guest/standin/apps/web", "internal/api/console", "internal/user/page"}

	// These are another test's child, or a measurement that runs on request. Any other skip would pass for a check that was made.
	maySkip = regexp.MustCompile(`\.(TestChild|TestNetemIsExact|TestMeasure\w+)$`)

	// The simulation's scripts run on one goroutine, so they are not played under the race detector.
	maySkipInRace = regexp.MustCompile(maySkip.String() + `|/lab/sim\.`)

	// Go builds this tool when it is first asked for.
	converter = command("go", "tool", "-n", "test2json")

	// wholeMachine is for a job that keeps every core busy.
	wholeMachine = turn.Need{Cores: math.Inf(1)}
)

// A variant is one way to compile tests.
type variant []string

var (
	plain    = variant{}
	long     = variant{"-tags", "long"}
	external = variant{"-tags", "external"}
	race     = variant{"-race", "-tags", "long"}
)

// everything returns the build, and then the named stages or all of them.
func (w workshop) everything(ctx context.Context, names []string) ([]stage, error) {
	t, err := readTree(ctx)
	if err != nil {
		return nil, err
	}
	timed := without(gaining(t.external, t.long), append(compiling, e2e)...)
	stages := []stage{
		{name: "checks", lanes: w.checks(without(gaining(t.long, t.plain), e2e))},
		{name: "timed", lanes: append(w.timedPackages(timed), lane{w.timedClusters()})},
		{name: "race", lanes: []lane{{w.raceClusters()}, {w.diskClusters()}}},
		{name: "units", lanes: w.units(without(slices.Sorted(maps.Keys(t.long)), e2e))},
	}
	if len(names) > 0 {
		stages = slices.DeleteFunc(stages, func(s stage) bool { return !slices.Contains(names, s.name) })
	}
	return flushed(append([]stage{
		// Two builds at once would both compile what they share, so each of these shares nothing with the others.
		{name: "compile", needed: true, lanes: []lane{
			{compile(external, "./..."), compile(long, "./..."), compile(plain, "./..."), converter},
			{compile(race, "./...")},
			{command("go", "install", "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0")},
		}},
		{name: "link", needed: true, lanes: slices.Concat(
			w.link(external, append(timed, e2e)...), w.link(long, e2e), w.link(race, e2e), []lane{{buildAhead(e2e, audit)}},
		)},
	}, stages...)), nil
}

// flushed has each stage's writes reach the disk before the next, which would otherwise wait for them.
func flushed(stages []stage) []stage {
	for i := range stages {
		stages[i].last = lane{command("sync")}
	}
	return stages
}

// checks are those that have no real clock, so they all run at once.
func (w workshop) checks(simulations []string) []lane {
	lanes := []lane{
		{command("go", "mod", "tidy", "-diff")},
		{command("go", "vet", "-tags", "external", "./...")},
		{command("env", "GOOS=js", "GOARCH=wasm", "go", "vet", "./cmd/driftdesk", "./internal/user/page")},
		{command("golangci-lint", "run", "--allow-parallel-runners")},
		{goTest("other long tests", long, without(simulations, sim)...)},
		{goTest("2,000 seeds", long, sim, "-run", "^TestSeeds$", "-seeds", "2000")},
		{goTest("the package and the laptops' builds", external, without(compiling, spec)...)},
	}
	lanes = slices.Concat(lanes,
		inParts(long, sim, "^TestA[A-L]", "^TestA", "^TestT"),
		inParts(external, spec, "^TestClaimsHold$", "^TestEachRuleIs", "^TestEachRuleOfA", "^TestEach"))
	for _, project := range scripts {
		lanes = append(lanes, lane{command("tsc", "-p", project)})
	}
	return lanes
}

// inParts runs at once the tests of a package that would run one after another.
// Each test is in the part of the first pattern that it matches, or else in a last one.
func inParts(v variant, folder string, patterns ...string) (lanes []lane) {
	for i := range len(patterns) + 1 {
		args := []string{folder, "-skip", strings.Join(patterns[:i], "|")}
		if i < len(patterns) {
			args = append(args, "-run", patterns[i])
		}
		lanes = append(lanes, lane{goTest(fmt.Sprint(folder, ", part ", i+1), v, args...)})
	}
	return lanes
}

// timedPackages gives each package one turn for all its tests.
func (w workshop) timedPackages(folders []string) (lanes []lane) {
	for _, folder := range folders {
		j := w.linked(folder, external, folder, apart, "-test.parallel", fmt.Sprint(min(runtime.NumCPU(), 12)))
		if folder == audit {
			j, lanes = w.audit(folder, "-test.skip"), append(lanes, lane{w.longCut()})
		}
		j.need = needOf(folder, aPackage)
		lanes = append(lanes, lane{j})
	}
	return lanes
}

// audit runs its long cut alone, or all but that.
func (w workshop) audit(name, choice string) job {
	return w.linked(name, external, audit, w.inMemory, "-test.artifacts", "-test.outputdir", w.kept, choice, "^TestASiteWorksOnThroughALongCut$")
}

// longCut has a turn of its own, so that the audit's many cores are not held for its minutes.
func (w workshop) longCut() job {
	j := w.audit("the audit's long cut", "-test.run")
	j.need = aLongCut
	return j
}

// allWait lets every test of a package ask for its turn at once, so that the queue can order them.
const allWait = "-test.parallel=100000"

func (w workshop) timedClusters(flags ...string) job {
	j := w.linked("real clusters", external, e2e, apart, append(flags, allWait)...)
	j.each = aCluster
	return j
}

func (w workshop) raceClusters() job {
	j := w.linked("real clusters with the race detector", race, e2e, w.inMemory, allWait)
	j.each = aRaceCluster
	return j
}

func (w workshop) diskClusters() job {
	j := w.linked("real clusters on the real disk", long, e2e, apart, "-test.parallel=2", "-test.run", onRealDisk)
	j.each = aDiskCluster
	return j
}

// units judge no time, but have real clocks and some real clusters, so the jobs that fill the machine take turns.
func (w workshop) units(folders []string) []lane {
	racing := func(name string, folders ...string) job {
		j := goTest(name+" with the race detector", race, folders...)
		j.command, j.maySkip = w.inMemory(j.command...), maySkipInRace
		return j
	}
	readme := command("go", "test", "./...")
	readme.command = w.inMemory(readme.command...)
	storage := goTest("storage on the real disk", plain, "./internal/storage/...", "./internal/control/replica")
	storage.command = apart(storage.command...)
	jobs := lane{readme, racing("unit tests", without(folders, plodding...)...), storage}
	for i := range jobs {
		jobs[i].need = wholeMachine
	}
	return []lane{jobs, {racing("simulated days and replayed ledgers", plodding...)}}
}

func command(words ...string) job { return job{name: strings.Join(words, " "), command: words} }

func goTest(name string, v variant, args ...string) job {
	return job{name: name, maySkip: maySkip, command: slices.Concat([]string{"go", "test", "-json", "-count", "1", "-timeout", longest.String()}, v, args)}
}

// compile fills Go's cache for the tests of some packages, and links nothing.
func compile(v variant, folders ...string) job {
	return job{name: fmt.Sprint("compile ", v), command: slices.Concat([]string{"go", "list", "-export", "-test", "-deps", "-f", `{{""}}`}, v, folders)}
}

func (w workshop) binary(v variant, folder string) string {
	return w.path(strings.ReplaceAll(folder+"-"+strings.Join(v, ""), "/", "-")[2:] + ".test")
}

func (w workshop) link(v variant, folders ...string) (lanes []lane) {
	for _, folder := range folders {
		words := slices.Concat([]string{"go", "test", "-c", "-o", w.binary(v, folder)}, v, []string{folder})
		lanes = append(lanes, lane{{name: fmt.Sprint("link ", folder, " ", v), command: words}})
	}
	return lanes
}

func buildAhead(folders ...string) job {
	return goTest("build releases and guests", external, append(folders, "-run", buildsAhead)...)
}

// linked runs a binary that link has made, as "go test -json" would. If test2json started it, it would ignore interrupts.
func (w workshop) linked(name string, v variant, folder string, place func(...string) []string, flags ...string) job {
	test := place(append([]string{w.binary(v, folder), "-test.v=test2json", "-test.paniconexit0", "-test.timeout", longest.String()}, flags...)...)
	convert := []string{"bash", "-o", "pipefail", "-c", `"$@" 2>&1 | go tool test2json -t -p "$0"`, module + folder[1:]}
	return job{name: name, dir: folder, maySkip: maySkip, command: append(convert, test...)}
}
