package lab

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const usageInterval = time.Second

// meter measures every node's daemon until over is closed.
func (r *run) meter(over <-chan struct{}) (map[string]report.Usage, error) {
	samples := map[cluster.Node][]testbed.Usage{}
	for ended := false; ; {
		for _, node := range r.bed.Nodes("") {
			now, err := r.bed.Usage(node)
			if err != nil {
				return nil, fmt.Errorf("measure node %s: %w", node, err)
			}
			samples[node] = append(samples[node], now)
		}
		if ended {
			break
		}
		select {
		case <-time.After(usageInterval):
		case <-over:
			ended = true
		}
	}
	used := map[string]report.Usage{}
	for node, list := range samples {
		used[string(node)] = summarize(list)
	}
	return used, nil
}

func summarize(samples []testbed.Usage) (u report.Usage) {
	anon := make([]int64, len(samples))
	for i, now := range samples {
		cpu := report.Millis(max(now.CPU-samples[max(i-1, 0)].CPU, 0)) // a new daemon starts from zero
		u.CPU, u.BusiestSecond, anon[i] = u.CPU+cpu, max(u.BusiestSecond, cpu), now.AnonBytes
	}
	slices.Sort(anon)
	u.MedianAnonBytes, u.PeakAnonBytes = anon[len(anon)/2], anon[len(anon)-1]
	return u
}
