// Timetable shows where the time went in a run of "driftdesk lab drive", phase by phase.
//
//	timetable sample DISK LINK > NODE.jsonl              on each machine, throughout the run
//	driftdesk move list --limit 10000 --json > moves.json
//	timetable table [-mbit 100] [-rtt 40ms] [-on-time 15m] lab.log moves.json NODE.jsonl...
package main

import (
	"flag"
	"log"
	"os"
	"time"
)

func main() {
	if len(os.Args) == 4 && os.Args[1] == "sample" {
		log.Fatal(record(os.Stdout, os.Args[2], os.Args[3]))
	}
	if len(os.Args) < 2 || os.Args[1] != "table" {
		log.Fatal("usage: timetable sample DISK LINK, or timetable table [flags] lab.log moves.json NODE.jsonl...")
	}
	flags := flag.NewFlagSet("table", flag.ExitOnError)
	mbit := flags.Float64("mbit", 100, "the rate of the path that all moves share")
	rtt := flags.Duration("rtt", 40*time.Millisecond, "its round trip")
	onTime := flags.Duration("on-time", 15*time.Minute, "how long a move may take, in the run's own time")
	_ = flags.Parse(os.Args[2:]) // exits on an error
	if flags.NArg() < 3 {
		log.Fatal("a table needs lab.log, moves.json and the machines' samples")
	}
	phases, err := readPhases(flags.Arg(0), flags.Arg(1))
	if err != nil {
		log.Fatal(err)
	}
	var machines [][]sample
	for _, path := range flags.Args()[2:] {
		samples, err := readSamples(path)
		if err != nil {
			log.Fatal(err)
		}
		machines = append(machines, samples)
	}
	path := link{bytesPerSecond: *mbit * 1e6 / 8 * payloadShare, roundTrip: *rtt, onTime: *onTime}
	for _, p := range phases {
		p.print(os.Stdout, path, machines)
	}
}
