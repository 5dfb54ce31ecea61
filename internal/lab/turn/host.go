package turn

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A Reading is what some cores have done since the machine started, in seconds, added up.
type Reading struct {
	At                 time.Time
	Busy, Idle, Stolen float64 // stolen is the time for which a core had work, and the virtual machine's host did not run it
}

// Read returns the times of the cores that this process may use.
func Read() (Reading, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return Reading{}, fmt.Errorf("find this process's cores: %w", err)
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return Reading{}, err
	}
	stat, err := proc.Stat()
	return sum(stat, &allowed, time.Now()), err
}

func sum(stat procfs.Stat, allowed *unix.CPUSet, at time.Time) Reading {
	r := Reading{At: at}
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			r.Busy += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
			r.Idle += times.Idle + times.Iowait
			r.Stolen += times.Steal
		}
	}
	return r
}

// trialShare is the part of the cores that Work keeps busy. That is more than the timed tests use, and leaves the machine uncrowded.
const trialShare = 0.4

// Work keeps trialShare of the cores busy for some time. It wakes each core often, as clusters do.
func Work(length time.Duration) {
	const period = 10 * time.Millisecond
	var cores sync.WaitGroup
	end := time.Now().Add(length)
	for range runtime.NumCPU() {
		cores.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				for time.Since(began).Seconds() < trialShare*period.Seconds() {
					runtime.Gosched()
				}
				time.Sleep(period - time.Since(began))
			}
		})
	}
	cores.Wait()
}

// A Use is how many cores were in each state, on average.
type Use struct{ Busy, Idle, Stolen float64 }

func between(from, to Reading) Use {
	seconds := to.At.Sub(from.At).Seconds()
	if seconds <= 0 {
		return Use{}
	}
	return Use{(to.Busy - from.Busy) / seconds, (to.Idle - from.Idle) / seconds, (to.Stolen - from.Stolen) / seconds}
}

// crowded reports whether under half of the cores were idle.
func (u Use) crowded() bool { return u.Idle < u.Busy+u.Stolen }

// starved reports whether the host withheld over a fifth of the time that was asked of it. Idle cores prove nothing then,
// since nothing is stolen from a core until it has work. Every wakeup counts a little as stolen, so a trifle is let pass.
func (u Use) starved() bool {
	const trifle = 1.0 / 32 // of all the cores
	return u.Stolen > (u.Busy+u.Stolen)/5 && u.Stolen > trifle*(u.Busy+u.Idle+u.Stolen)
}

// A Weather is what the cores went through in some time.
type Weather struct {
	Use
	MostBusy, MostStolen float64       // in any one second
	Stall                time.Duration // the longest that the queue itself was held up
}

func weatherOf(readings []Reading) (w Weather) {
	if len(readings) == 0 {
		return w
	}
	w.Use = between(readings[0], readings[len(readings)-1])
	for i := 1; i < len(readings); i++ {
		second := between(readings[max(i-int(time.Second/step), 0)], readings[i])
		w.MostBusy, w.MostStolen = max(w.MostBusy, second.Busy), max(w.MostStolen, second.Stolen)
		w.Stall = max(w.Stall, readings[i].At.Sub(readings[i-1].At)-step)
	}
	return w
}

func (w Weather) String() string {
	return fmt.Sprintf("%.1f cores were busy and the host stole %.1f (%.1f and %.1f in the worst seconds), and a timer was at most %d ms late",
		w.Busy, w.Stolen, w.MostBusy, w.MostStolen, w.Stall.Milliseconds())
}
