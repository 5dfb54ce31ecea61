package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// A sample is one machine's counters at an instant. Times are seconds since its boot, summed over cores where they are a core's.
type sample struct {
	At                  time.Time
	Busy, Idle, Stolen  float64
	CPUWait, DiskWait   float64 // while some task waited, by the kernel's pressure counters
	DiskBusy            float64 // while the disk had a request
	SentBytes, GotBytes uint64
}

// record writes a sample each second, until it is killed.
func record(out io.Writer, disk, link string) error {
	for range time.Tick(time.Second) {
		s, err := read(disk, link)
		if err == nil {
			err = json.NewEncoder(out).Encode(s)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func read(disk, link string) (sample, error) {
	proc, err := procfs.NewDefaultFS()
	blocks, blocksErr := blockdevice.NewDefaultFS()
	if err = errors.Join(err, blocksErr); err != nil {
		return sample{}, err
	}
	stat, statErr := proc.Stat()
	links, linksErr := proc.NetDev()
	cpuWait, cpuErr := proc.PSIStatsForResource("cpu")
	diskWait, waitErr := proc.PSIStatsForResource("io")
	device, _, diskErr := blocks.SysBlockDeviceStat(disk)
	if err = errors.Join(statErr, linksErr, cpuErr, waitErr, diskErr); err != nil {
		return sample{}, err
	}
	cpu := stat.CPUTotal
	return sample{
		At:   time.Now(),
		Busy: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, Idle: cpu.Idle + cpu.Iowait, Stolen: cpu.Steal,
		CPUWait: float64(cpuWait.Some.Total) / 1e6, DiskWait: float64(diskWait.Some.Total) / 1e6,
		DiskBusy:  float64(device.IOsTotalTicks) / 1e3,
		SentBytes: links[link].TxBytes, GotBytes: links[link].RxBytes,
	}, nil
}

func readSamples(path string) (samples []sample, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
		var s sample
		if err := decoder.Decode(&s); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		samples = append(samples, s)
	}
	return samples, nil
}

// nearest returns the first sample from that instant on, or else the last.
func nearest(samples []sample, at time.Time) sample {
	i, _ := slices.BinarySearchFunc(samples, at, func(s sample, at time.Time) int { return s.At.Compare(at) })
	return samples[min(i, len(samples)-1)]
}
