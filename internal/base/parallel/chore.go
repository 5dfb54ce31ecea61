package parallel

import "time"

// restFactor makes a chore on a busy machine work for an eighth of the time.
const restFactor = 7

// A Chore is long work that gives way to desktops, and to their disk requests, while the machine is short of cores.
// On an idle machine it runs at full speed. A lower priority would not do: a starved thread can hold up the whole Go runtime.
type Chore struct {
	// Crowd is how many other threads, for each core, make the machine busy.
	Crowd float64

	// LongestRest bounds each rest, and so how much longer the chore can take.
	LongestRest time.Duration
}

// Rest follows a piece of the work, which began at the given time.
func (c Chore) Rest(began time.Time) {
	if crowded(c.Crowd) {
		time.Sleep(min(restFactor*time.Since(began), c.LongestRest))
	}
}
