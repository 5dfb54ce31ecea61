package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A failure is a test, or else a job, that did not pass.
type failure struct {
	job, test string
	span
	reason string
}

// A service may keep only the end of a run's output, so the ending is short, and each failure has a share of it.
const (
	endingBytes, leastShare = 12 << 10, 400
	lineBytes               = 400
)

var (
	// alarming matches the first line of a reason: of testify, the race detector or the runtime, or of a test in plain output.
	alarming = regexp.MustCompile(`(?m)Error Trace:|WARNING: DATA RACE|^panic: |^fatal error: `)

	// routine matches the lines that say nothing.
	routine = regexp.MustCompile(`^(ok|\?) +\t|^\s*$`)

	// The rest of testify's block is a diff of what it has just shown.
	dull = regexp.MustCompile(`^\s*(Diff:|Test: +\t)`)

	logLine = regexp.MustCompile(`^\s*\w+\.go:\d+: `)
	spaces  = regexp.MustCompile(`\s+`)
)

// gist picks from a log what says why it failed: each assertion, race and panic, or else its last lines.
func gist(log string) string {
	const mostOfOne, lastLines = 40, 20
	var all, picked []string
	left := 0
	for line := range strings.Lines(log) {
		if routine.MatchString(line) {
			continue
		}
		switch {
		case alarming.MatchString(line) || strings.Contains(line, "Messages:"):
			left = mostOfOne
		case dull.MatchString(line) || logLine.MatchString(line):
			left = 0
		}
		short := shorten(line)
		if all = append(all, short); left > 0 || strings.HasPrefix(short, "--- FAIL") && !strings.Contains(log, "Test: ") {
			picked = append(picked, short)
		}
		left--
	}
	if !alarming.MatchString(log) {
		picked = all[max(len(all)-lastLines, 0):]
	}
	return strings.Join(picked, "\n")
}

// folders matches those of a source file's path, but for the last.
var folders = regexp.MustCompile(`(^|\s)\S+/([^/\s]+/[^/\s]+\.go:\d)`)

func shorten(line string) string {
	return clip(folders.ReplaceAllString(strings.TrimSpace(spaces.ReplaceAllString(line, " ")), "$1$2"), lineBytes)
}

func clip(text string, most int) string {
	if len(text) <= most {
		return text
	}
	return strings.ToValidUTF8(text[:most], "") + "..."
}

// end prints the ending, and returns errFailed if anything has failed.
func (r *runner) end() error {
	// The audit's reason has no other copy, so it goes last, and is not cut to a share.
	isAudit := func(f failure) bool { return strings.HasPrefix(f.job, audit) }
	others := slices.DeleteFunc(slices.Clone(r.failures), isAudit)
	share := max(endingBytes/max(len(others), 1), leastShare)
	if len(r.failures) > 0 {
		r.printf("== why they failed\n")
	}
	for _, f := range others[:min(len(others), endingBytes/share)] {
		r.explain(f, share)
	}
	for _, f := range r.failures {
		if isAudit(f) {
			r.explain(f, endingBytes/2)
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(r.kept, "_artifacts/*/*/*")); kept != nil {
		r.printf("The audit's record and logs are under %s\n", r.kept)
	}

	waits := r.queue.Waits()
	r.printf("== the machine\n%s\nTests waited %v for idle cores, and %v while the host withheld its cores.\n",
		strings.Join(r.stages, "\n"), waits.Crowded.Round(time.Second), waits.Starved.Round(time.Second))
	if waits.GaveUp {
		r.printf("THE HOST WAS STARVED: that was all the patience, and later tests ran whether cores were idle or not.\n")
	}
	if len(r.failures) == 0 {
		r.printf("== all passed in %d s\n", r.clock())
		return nil
	}
	const mostNamed = 40
	r.printf("== %d failed in %d s\n", len(r.failures), r.clock())
	for _, f := range r.failures[:min(len(r.failures), mostNamed)] {
		r.printf("FAIL %s\n", f.title())
	}
	return errFailed
}

func (f failure) title() string { return strings.TrimSpace(fmt.Sprintf("[%s] %s", f.job, f.test)) }

func (r *runner) explain(f failure, most int) {
	r.printf("-- %s\n%s\n   From %s to %s %v.\n", f.title(), clip(f.reason, most), f.from.Format(time.TimeOnly), f.to.Format(time.TimeOnly), r.queue.Weather(f.from, f.to))
}
