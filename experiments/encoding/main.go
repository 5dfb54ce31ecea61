// Encoding replays a recorded desktop and prints, as a Markdown table, what each way of sending it costs.
//
//	go run ./experiments/encoding -trace DIR -length 5m
//
// A column is a first visit, or the refresh of a copy of some age, as the mean of a few windows.
// A cell is kB, and the milliseconds of CPU that encoding took (for what uses several cores, of the clock).
// It needs up to 14 GB of memory.
package main

import (
	"flag"
	"fmt"
	"log"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	log.SetFlags(0)
	dir := flag.String("trace", "", "the trace's folder")
	length := flag.Duration("length", 5*time.Minute, "how much of the trace to use")
	list := flag.String("ages", "250ms,1s,30s,5m", "ages of the copies to refresh")
	only := flag.String("only", "", "a regular expression for the options to measure")
	workers := flag.Int("workers", 4, "options measured at once")
	flag.Parse()
	if err := run(*dir, *length, strings.Split(*list, ","), *only, max(*workers, 1)); err != nil {
		log.Fatal(err)
	}
}

func run(dir string, length time.Duration, names []string, only string, workers int) error {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	ages := make([]time.Duration, len(names))
	for i, name := range names {
		if ages[i], err = time.ParseDuration(name); err != nil || ages[i] <= 0 || ages[i] > length {
			return fmt.Errorf("the age %q is not a time within the length, %v", name, length)
		}
	}
	all := slices.DeleteFunc(options(), func(o option) bool { return !wanted.MatchString(o.name) })
	search := slices.ContainsFunc(all, func(o option) bool { return strings.HasSuffix(o.name, similarNote) })
	columns, err := replay(dir, length, ages, search)
	if err != nil {
		return err
	}
	fmt.Printf("| Option | First visit | %s |\n|---|%s\n", strings.Join(names, " | "), strings.Repeat("---|", len(columns)))
	rows := make([]string, len(all))
	var g errgroup.Group
	g.SetLimit(workers)
	for i, o := range all {
		g.Go(func() (err error) {
			rows[i], err = o.row(columns)
			return err
		})
	}
	err = g.Wait()
	fmt.Print(strings.Join(rows, ""))
	return err
}

// An option is one way to send a sample.
type option struct {
	name    string
	measure func(*sample) (size int, took time.Duration, err error)
}

func (o option) row(columns [][]*sample) (string, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cells := []string{o.name}
	for _, samples := range columns {
		var kB, ms float64
		for _, s := range samples {
			size, took, err := o.measure(s)
			if err != nil {
				return "", fmt.Errorf("%s: %w", o.name, err)
			}
			kB, ms = kB+float64(size)/1e3, ms+took.Seconds()*1e3
		}
		cells = append(cells, fmt.Sprintf("%.0f (%.0f)", kB/float64(len(samples)), ms/float64(len(samples))))
	}
	return "| " + strings.Join(cells, " | ") + " |\n", nil
}
