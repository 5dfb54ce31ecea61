package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

const (
	settle   = 30 * time.Second // between starting an activity and recording it
	scanners = 4
	idlePart = 8 // of a day, at its end

	leastUseTick = 10 * time.Second // reading what the pages are for takes a second
)

// session boots a fresh guest, starts the activity and records it in dir.
func session(ctx context.Context, o options, dir string) error {
	if err := os.Link(filepath.Join(o.work, trace.BaseFile), filepath.Join(dir, trace.BaseFile)); err != nil {
		return err
	}
	command, server := o.activity, ""
	if o.worksADay() {
		url, stop, err := serveOutside(o.work)
		if err != nil {
			return err
		}
		defer stop() //nolint:errcheck // nothing is left to serve
		server = url
		command = fmt.Sprintf("%s %d %.0f %s", day, o.seed, (settle + o.length - o.length/idlePart).Seconds(), url)
	}
	return withMachine(ctx, o, dir, func(m *machine) error {
		slog.Info("booting the desktop")
		if err := m.AwaitReady(); err != nil {
			return err
		}
		useMap := func() ([]byte, error) { return m.useMap(dir, int64(o.memory)) }
		if o.ticks[0] < leastUseTick {
			useMap = func() ([]byte, error) { return nil, nil }
		}
		if o.activity == full {
			return recordFull(m, command, server, useMap, o, dir)
		}
		if err := m.Start(command); err != nil {
			return err
		}
		if clock.Sleep(ctx, settle) != nil {
			return ctx.Err()
		}
		if err := m.freeze(); err != nil {
			return err
		}
		slog.Info("recording", "activity", o.activity, "length", o.length)
		if err := record(m.ram, m.disk, m.runUntil, useMap, o, dir); err != nil {
			return err
		}
		if err := m.resume(); err != nil {
			return err
		}
		return m.SaveScreen(filepath.Join(dir, "screen.png"))
	})
}

// record writes a trace of ram and disk, which change only while runUntil runs.
func record(ram []byte, disk *disk, runUntil func(age time.Duration) (late time.Duration, err error), useMap func() ([]byte, error), o options, dir string) (err error) {
	last := sumsOfZeros(len(ram) / page.Size)
	catchUp(last, ram)
	w, err := trace.Create(dir, ram, o.compress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	blocks, err := trace.CreateDisk(dir, page.Count(disk.Size()), o.compress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	lastUses := sumsOfZeros(trace.UseMapPages(len(ram) / page.Size))
	useSteps, err := trace.CreateUseMap(dir, len(ram)/page.Size, o.compress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, useSteps.Close()) }()
	recordOthers := func(age time.Duration) error {
		uses, err := useMap()
		if err != nil {
			return err
		}
		uses = append(uses, make([]byte, len(lastUses)*page.Size-len(uses))...)
		_, err = recordChanges(useSteps, lastUses, uses, age)
		return errors.Join(err, recordDisk(blocks, disk, age), useSteps.Flush(), blocks.Flush())
	}
	if err := recordOthers(0); err != nil {
		return err
	}
	var steps int
	var worst time.Duration
	for i, age := 0, time.Duration(0); age < o.length; i++ {
		age += o.ticks[i%len(o.ticks)]
		late, err := runUntil(age)
		if err != nil {
			return err
		}
		worst = max(worst, late)
		changed, err := recordChanges(w, last, ram, age)
		if err := errors.Join(err, recordOthers(age), w.Flush()); err != nil {
			return err
		}
		steps += changed
	}
	slog.Info("finished recording", "steps", steps, "latest_scan", worst)
	return nil
}

// recordChanges writes a step for each page of now whose sum is not in last, updates last, and returns how many there were.
func recordChanges(w *trace.Writer, last []xxh3.Uint128, now []byte, age time.Duration) (int, error) {
	changed := catchUp(last, now)
	for _, n := range changed {
		if err := w.Write(trace.Step{At: age, Page: n, Content: pageOf(now, n)}); err != nil {
			return 0, err
		}
	}
	return len(changed), nil
}

func recordDisk(w *trace.Writer, disk *disk, age time.Duration) error {
	numbers, content := disk.takeChanges()
	for _, n := range numbers {
		if err := w.Write(trace.Step{At: age, Page: n, Content: content[n]}); err != nil {
			return err
		}
	}
	return nil
}

func sumsOfZeros(pages int) []xxh3.Uint128 {
	return slices.Repeat([]xxh3.Uint128{xxh3.Hash128(zeros)}, pages)
}

// catchUp gives last the sum of each page of ram, and returns in order the pages whose sums differed.
func catchUp(last []xxh3.Uint128, ram []byte) []page.Number {
	pages := len(ram) / page.Size
	var changed [scanners][]page.Number
	var wg sync.WaitGroup
	for i := range scanners {
		wg.Go(func() {
			for n := page.Number(pages * i / scanners); int(n) < pages*(i+1)/scanners; n++ {
				if sum := xxh3.Hash128(pageOf(ram, n)); sum != last[n] {
					last[n] = sum
					changed[i] = append(changed[i], n)
				}
			}
		})
	}
	wg.Wait()
	return slices.Concat(changed[:]...)
}

func pageOf(memory []byte, n page.Number) []byte { return memory[n.Offset():][:page.Size] }
