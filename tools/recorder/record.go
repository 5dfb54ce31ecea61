package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

const (
	settle   = 30 * time.Second // between starting an activity and recording it
	scanners = 4
	idlePart = 8 // of a day, at its end
)

// session boots a fresh guest, starts the activity and records it in dir.
func session(ctx context.Context, o options, dir string) error {
	if err := os.Link(filepath.Join(o.work, trace.BaseFile), filepath.Join(dir, trace.BaseFile)); err != nil {
		return err
	}
	command := o.activity
	if o.activity == day {
		url, stop, err := serveOutside(o.work)
		if err != nil {
			return err
		}
		defer stop() //nolint:errcheck // nothing is left to serve
		command = fmt.Sprintf("%s %d %.0f %s", day, o.seed, (settle + o.length - o.length/idlePart).Seconds(), url)
	}
	return withMachine(ctx, o, dir, func(m *machine) error {
		slog.Info("booting the desktop")
		if err := m.AwaitReady(); err != nil {
			return err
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
		if err := record(m.ram, m.disk, m.runUntil, o, dir); err != nil {
			return err
		}
		if err := m.resume(); err != nil {
			return err
		}
		return m.SaveScreen(filepath.Join(dir, "screen.png"))
	})
}

// record writes a trace of ram and disk, which change only while runUntil runs.
func record(ram []byte, disk *disk, runUntil func(age time.Duration) (late time.Duration, err error), o options, dir string) (err error) {
	last := bytes.Clone(ram)
	w, err := trace.Create(dir, last, o.compress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, w.Close()) }()
	blocks, err := trace.CreateDisk(dir, page.Count(disk.Size()), o.compress)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, blocks.Close()) }()
	if err := recordDisk(blocks, disk, 0); err != nil {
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
		if err := recordDisk(blocks, disk, age); err != nil {
			return err
		}
		for _, n := range catchUp(last, ram) {
			if err := w.Write(trace.Step{At: age, Page: n, Content: pageOf(last, n)}); err != nil {
				return err
			}
			steps++
		}
	}
	slog.Info("finished recording", "steps", steps, "latest_scan", worst)
	return nil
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

// catchUp makes last equal to ram, and returns in order the pages that differed.
func catchUp(last, ram []byte) []page.Number {
	pages := len(ram) / page.Size
	var changed [scanners][]page.Number
	var wg sync.WaitGroup
	for i := range scanners {
		wg.Go(func() {
			for n := page.Number(pages * i / scanners); int(n) < pages*(i+1)/scanners; n++ {
				if old, now := pageOf(last, n), pageOf(ram, n); !bytes.Equal(old, now) {
					copy(old, now)
					changed[i] = append(changed[i], n)
				}
			}
		})
	}
	wg.Wait()
	return slices.Concat(changed[:]...)
}

func pageOf(memory []byte, n page.Number) []byte { return memory[n.Offset():][:page.Size] }
