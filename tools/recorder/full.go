package main

import (
	"errors"
	"log/slog"
	"path/filepath"
	"time"
)

// recordFull records a day between three stages, each of which counts as one tick however long it takes:
// filling the desktop before the day, and after it a reboot and then filling it again.
func recordFull(m *machine, work, server string, useMap func() ([]byte, error), o options, dir string) error {
	tick := o.ticks[0]
	fill := func() error { return m.Fill(o.seed, server) }
	picture := func() error { return m.SaveScreen(filepath.Join(dir, "screen.png")) }
	stages := map[time.Duration][]func() error{
		tick:              {fill, picture, func() error { return m.Start(work) }},
		o.length + 2*tick: {m.Reboot},
		o.length + 3*tick: {fill, picture},
	}
	runUntil := func(age time.Duration) (time.Duration, error) {
		slog.Info("recording", "until", age)
		if stages[age] == nil {
			return m.runUntil(age - tick)
		}
		err := m.resume()
		for _, step := range stages[age] {
			if err == nil {
				err = step()
			}
		}
		return 0, errors.Join(err, m.qemu.Execute("stop", nil, nil))
	}
	if err := m.freeze(); err != nil {
		return err
	}
	o.length += time.Duration(len(stages)) * tick
	return record(m.ram, m.disk, runUntil, useMap, o, dir)
}
