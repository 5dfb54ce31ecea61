package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// An event is a line of "go test -json".
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

// A transcript follows one job's output. It prints each test's time, and the whole log only of those that fail.
type transcript struct {
	job
	printf func(format string, args ...any)
	began  time.Time
	cost   time.Duration // of processor time, once it has ended

	text     strings.Builder             // what belongs to no test
	logs     map[string]*strings.Builder // of the tests and packages that have not ended, as PACKAGE.TEST and PACKAGE.
	passes   int
	failures []failure

	mu    sync.Mutex           // guards turns
	turns map[string]time.Time // when each test was admitted
}

func newTranscript(j job, printf func(string, ...any)) *transcript {
	return &transcript{job: j, printf: printf, began: time.Now(), logs: map[string]*strings.Builder{}, turns: map[string]time.Time{}}
}

func (t *transcript) admitted(test string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.turns[test] = time.Now()
}

// spanOf returns when a test that ends now has run, less its wait for a turn, and whether it had one.
func (t *transcript) spanOf(e event) (s span, hadTurn bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.to = time.Now()
	if s.from, hadTurn = t.turns[e.Test]; !hadTurn {
		s.from = s.to.Add(-time.Duration(e.Elapsed * float64(time.Second)))
	}
	return s, hadTurn
}

func (t *transcript) hear(line []byte) {
	var e event
	if t.maySkip == nil || json.Unmarshal(line, &e) != nil {
		t.text.Write(line)
		return
	}
	name := strings.TrimPrefix(e.Package, module+"/") + "." + e.Test
	log := cmp.Or(t.logs[name], new(strings.Builder))
	switch e.Action {
	case "build-output":
		t.text.WriteString(e.Output)
	case "run", "output":
		if t.logs[name] = log; !strings.HasPrefix(e.Output, "=== ") {
			log.WriteString(e.Output)
		}
	case "pass", "skip", "fail":
		delete(t.logs, name)
		if e.Test != "" {
			t.testEnded(name, e, log.String())
		} else {
			t.packageEnded(name, e, log.String())
		}
	}
}

func (t *transcript) testEnded(name string, e event, log string) {
	s, hadTurn := t.spanOf(e)
	result := fmt.Sprintf("%s %s (%.2fs)\n", strings.ToUpper(e.Action), name, s.to.Sub(s.from).Seconds())
	switch {
	case e.Action == "pass":
		if t.passes++; hadTurn || !strings.Contains(e.Test, "/") {
			t.printf("%s", result)
		}
	case e.Action == "skip" && t.maySkip.MatchString(name):
		t.printf("%s", result)
	case e.Action == "skip":
		t.printf("%s%s", log, result)
		t.fail(name, s, "it skipped itself:\n"+gist(log))
	default:
		t.printf("%s%s", log, result)
		// A test also fails if a subtest has, which needs no second telling.
		if !t.hasFailure(name+"/") || alarming.MatchString(log) {
			t.fail(name, s, gist(log))
		}
	}
}

func (t *transcript) packageEnded(prefix string, e event, log string) {
	if e.Action == "skip" { // it has no tests
		return
	}
	t.printf("%s", log)
	if e.Action == "pass" {
		return
	}
	s, _ := t.spanOf(e)
	t.failUnfinished(prefix, s)
	if !t.hasFailure(prefix) || alarming.MatchString(log) {
		t.fail(strings.TrimSuffix(prefix, "."), s, gist(t.text.String()+log))
	}
}

// failUnfinished blames the tests that never ended and have something to show, such as a panic.
func (t *transcript) failUnfinished(prefix string, s span) {
	for _, name := range slices.Sorted(maps.Keys(t.logs)) {
		if log := t.logs[name].String(); strings.HasPrefix(name, prefix) && alarming.MatchString(log) {
			delete(t.logs, name)
			t.printf("%sFAIL %s (never ended)\n", log, name)
			t.fail(name, s, gist(log))
		}
	}
}

// underWay returns the tests that have neither ended nor are still waiting for a turn.
func (t *transcript) underWay() (names []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(t.logs)) {
		_, test, _ := strings.Cut(name, ".")
		if _, hadTurn := t.turns[test]; test != "" && (hadTurn || t.each.Cores == 0) {
			names = append(names, name)
		}
	}
	return names
}

func (t *transcript) hasFailure(prefix string) bool {
	return slices.ContainsFunc(t.failures, func(f failure) bool { return strings.HasPrefix(f.test, prefix) })
}

func (t *transcript) fail(test string, s span, reason string) {
	t.failures = append(t.failures, failure{t.name, test, s, reason})
}

// close takes the command's error, and returns what failed. A job that ended badly always has a failure.
func (t *transcript) close(err error) []failure {
	t.printf("%s", t.text.String())
	s := span{t.began, time.Now()}
	t.failUnfinished("", s)
	switch left := t.underWay(); {
	case err != nil && len(left) > 0:
		t.fail("", s, fmt.Sprintf("%v, with these under way:\n%s", err, strings.Join(left, "\n")))
	case err != nil && len(t.failures) == 0:
		t.fail("", s, fmt.Sprintf("%v\n%s", err, gist(t.text.String())))
	case err == nil && t.maySkip != nil && t.passes == 0:
		t.fail("", s, "it ran no test")
	}
	return t.failures
}
