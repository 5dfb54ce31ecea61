package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

// home is where each desktop boots. Every trial visits a site of its own, which has never seen the desktop.
const home cluster.Site = "home"

func away(trial int) cluster.Site { return cluster.Site(fmt.Sprint("away-", trial+1)) }

func sites(trials int) []cluster.Site {
	all := []cluster.Site{home}
	for trial := range trials {
		all = append(all, away(trial))
	}
	return all
}

// A path is the way between home and any other site.
type path struct {
	roundTrip   time.Duration
	lossPercent float64 // each way

	// A fast path is not shaped, since no shaper here keeps up. Each contender is told to keep to its rate.
	fast bool
}

const fastName, fastMbit = "fast", 10000

func parsePath(text string) (path, error) {
	if text == fastName {
		return path{fast: true}, nil
	}
	first, second, _ := strings.Cut(text, ":")
	roundTrip, errTrip := time.ParseDuration(first)
	loss, errLoss := strconv.ParseFloat(second, 64)
	p := path{roundTrip: roundTrip, lossPercent: loss}
	return p, cmp.Or(errTrip, errLoss, p.uplink(away(0)).Check())
}

func (p path) String() string {
	if p.fast {
		return fmt.Sprint(fastMbit, " Mbit/s")
	}
	return fmt.Sprintf("%v and %g%% loss", p.roundTrip, p.lossPercent)
}

func (p path) uplink(site cluster.Site) network.Conditions {
	link := network.Conditions{Mbit: 100, Queue: 50 * time.Millisecond, Delay: p.roundTrip / 4}
	if p.fast {
		link.Mbit = fastMbit
	}
	if site != home {
		link.LossPercent = p.lossPercent
	}
	return link
}
