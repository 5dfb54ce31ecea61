package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"
)

// rank returns the value that this share of them do not exceed.
func rank(values []float64, share float64) float64 {
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(share*float64(len(values))))-1, 0)]
}

func spread(values []float64, upper float64) string {
	return fmt.Sprintf("%.2f, %.2f, %.2f", rank(values, 0.5), rank(values, upper), rank(values, 1))
}

func (p *phase) print(out io.Writer, path link, machines [][]sample) {
	row := func(label, format string, args ...any) {
		_, _ = fmt.Fprintf(out, "| %s | %s |\n", label, fmt.Sprintf(format, args...))
	}
	_, _ = fmt.Fprintf(out, "\n| %s | |\n|---|---|\n", p.name)
	from, until := p.began, p.ended
	if len(p.trips) > 0 {
		from = slices.MinFunc(p.trips, func(a, b trip) int { return a.requested().Compare(b.requested()) }).requested()
		until = p.trips[len(p.trips)*9/10].ended()
		p.printTrips(row, path, from)
	}
	printMachines(row, machines, from, until)
}

type rower func(label, format string, args ...any)

func (p *phase) printTrips(row rower, path link, from time.Time) {
	var ends, idealEnds, took, idealTook, freezes []float64
	var bytes uint64
	var onTime, idealOnTime int
	nodeEnds := map[string]float64{}
	for i, ideal := range path.ideal(p.trips) {
		t := p.trips[i]
		ends, idealEnds = append(ends, t.ended().Sub(from).Seconds()), append(idealEnds, t.requested().Add(ideal).Sub(from).Seconds())
		took, idealTook = append(took, t.took().Seconds()), append(idealTook, ideal.Seconds())
		freezes = append(freezes, t.GetFreeze().AsDuration().Seconds()*1000)
		nodeEnds[t.node] = max(nodeEnds[t.node], ends[i])
		bytes += t.GetBytesSent()
		if t.took() <= path.onTime {
			onTime++
		}
		if ideal <= path.onTime {
			idealOnTime++
		}
	}
	row("Moves that arrived, and others", "%d and %d, with %.0f MB", len(p.trips), p.others, float64(bytes)/1e6)
	row("On time, and on the ideal link", "%d and %d", onTime, idealOnTime)
	row("Half, 90% and all moves ended, s", "%s; ideal %s", spread(ends, 0.9), spread(idealEnds, 0.9))
	row("Half, 90% and all nodes had their last arrival, s", "%s", spread(slices.Collect(maps.Values(nodeEnds)), 0.9))
	row("A move's median, p99 and longest, s", "%s; ideal %s", spread(took, 0.99), spread(idealTook, 0.99))
	row("A freeze's median, p99 and longest, ms", "%s", spread(freezes, 0.99))
	body := len(p.trips) * 9 / 10
	row("The first 90% of moves", "%s", describe(p.trips[:body]))
	row("The last 10%", "%s", describe(p.trips[body:]))
}

// describe says what a mean trip of these spent its time on, and whose they were.
func describe(trips []trip) string {
	var queued, sending, held, bytes float64
	groups, n := map[string]int{}, float64(len(trips))
	for _, t := range trips {
		spent := t.GetTimeSpent()
		queued += spent.GetQueued().AsDuration().Seconds()
		sending += spent.GetSending().AsDuration().Seconds()
		held += spent.GetHeld().AsDuration().Seconds()
		bytes += float64(t.GetBytesSent())
		groups[t.group]++
	}
	return fmt.Sprintf("%.1f MB each: %.2f s queued, %.2f s sending, %.2f s held; %v", bytes/n/1e6, queued/n, sending/n, held/n, groups)
}

// printMachines gives the median and the greatest of each machine's mean over that span.
func printMachines(row rower, machines [][]sample, from, until time.Time) {
	measure := func(label string, of func(a, b sample) float64) {
		var values []float64
		for _, samples := range machines {
			values = append(values, of(nearest(samples, from), nearest(samples, until)))
		}
		row(label+", the median machine and the highest", "%.1f and %.1f", rank(values, 0.5), rank(values, 1))
	}
	seconds := func(a, b sample) float64 { return b.At.Sub(a.At).Seconds() }
	coreSeconds := func(a, b sample) float64 { return b.Busy + b.Idle + b.Stolen - a.Busy - a.Idle - a.Stolen }
	measure("Cores computing, %", func(a, b sample) float64 { return 100 * (b.Busy - a.Busy) / coreSeconds(a, b) })
	measure("Cores taken by the host, %", func(a, b sample) float64 { return 100 * (b.Stolen - a.Stolen) / coreSeconds(a, b) })
	measure("Some task waiting for a core, %", func(a, b sample) float64 { return 100 * (b.CPUWait - a.CPUWait) / seconds(a, b) })
	measure("Disk busy, %", func(a, b sample) float64 { return 100 * (b.DiskBusy - a.DiskBusy) / seconds(a, b) })
	measure("Some task waiting for the disk, %", func(a, b sample) float64 { return 100 * (b.DiskWait - a.DiskWait) / seconds(a, b) })
	measure("Sent, Mbit/s", func(a, b sample) float64 { return float64(b.SentBytes-a.SentBytes) * 8e-6 / seconds(a, b) })
}
