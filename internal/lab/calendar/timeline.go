// Package calendar draws everything that happens in a scenario's calendar, and scores what came of it.
//
// It has no clock and no cluster. The simulator and the lab play the same Timeline, so a seed means the same month in both.
// Each person, day and event has a random stream of its own: editing one part of a scenario leaves the rest as it was.
package calendar

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// A Timeline is a calendar with its draws made. Its times are on the lab's clock, from the calendar's beginning.
//
// A player sets up each regular at Start, with their Sheet row and Standby, and idle. It then takes the steps in order.
// It stops at the first moment from Length on at which no desktop is on its way. Only Recover and Delete steps come that late.
type Timeline struct {
	*scenario.Plan

	Length, MeasuredAfter time.Duration

	People []*Person // the plan's desktops in order, and then the first visitors
	Events []*Event  // in the file's order
	Steps  []Step    // in order of time
}

// An Action is what happens at a step.
type Action uint8

// The actions. Those up to Patch have a Person, and those from Patch on have an Event.
const (
	// Create makes a first visitor's desktop at its home.
	Create Action = iota

	// Delete removes it, once it is not on its way anywhere.
	Delete

	// Book says that the person will come to Site on Day, or with no Site that they will stay at home. It may be wrong.
	Book

	// Arrive is a trip to the office at Site, and Sit any other start of use.
	// The user connects there, and asks for the desktop if it is elsewhere. It churns as in use.
	Arrive
	Sit

	// Rest ends a use. The user disconnects, and the desktop churns as idle.
	Rest

	// Return is a trip from an office to the home at Site. It follows a Rest, by the length of the journey. The user asks for the desktop, and does not connect.
	Return

	// Patch has the desktop write the event's patch, and then reboot.
	Patch

	// Publish has the operator publish the patch's common part.
	Publish

	// Fail begins a fault, and Recover ends it.
	Fail
	Recover
)

var actionNames = [...]string{"create", "delete", "book", "arrive", "sit", "rest", "return", "patch", "publish", "fail", "recover"}

func (a Action) String() string { return actionNames[a] }

var tripKinds = [len(actionNames)]report.TripKind{Arrive: report.Morning, Return: report.Evening, Sit: report.Sitting}

// Kind returns the kind of trip that the action is, if it is one.
func (a Action) Kind() report.TripKind { return tripKinds[a] }

// Asks reports whether the user wants the desktop at the step's site.
func (a Action) Asks() bool { return a.Kind() != "" }

// A Step is one thing that happens.
type Step struct {
	At     time.Duration
	Action Action
	Day    int // on which the person's shift begins
	Person *Person
	Site   cluster.Site
	Event  *Event
}

// Draw makes a scenario's timeline from its seed. The scenario must have a calendar.
func Draw(s *scenario.Scenario) *Timeline {
	t := &Timeline{Plan: s.Plan(), Length: s.LabTime(s.Calendar.Length), MeasuredAfter: s.LabTime(s.Calendar.MeasuredAfter)}
	t.drawEvents()
	arrivals := map[*scenario.Group]map[int]int{}
	for _, g := range s.Groups {
		arrivals[g] = map[int]int{}
		for _, d := range t.Members(g) {
			t.drawRegular(d, arrivals[g])
		}
	}
	t.drawPatches()
	for _, g := range s.Groups {
		t.drawVisitors(g, arrivals[g])
	}
	t.sort()
	return t
}

// add notes a step at a true time, or at the beginning if it is before that.
func (t *Timeline) add(at time.Duration, step Step) {
	if at < t.Calendar.Length || step.Action == Recover || step.Action == Delete {
		step.At = t.LabTime(max(at, 0))
		t.Steps = append(t.Steps, step)
	}
}

// sort keeps the steps of one instant in the order in which they were added. It sorts small keys, which is several times as fast as a stable sort.
func (t *Timeline) sort() {
	type key struct {
		at    time.Duration
		index int
	}
	keys := make([]key, len(t.Steps))
	for i, step := range t.Steps {
		keys[i] = key{step.At, i}
	}
	slices.SortFunc(keys, func(a, b key) int { return cmp.Or(cmp.Compare(a.at, b.at), a.index-b.index) })
	sorted := make([]Step, len(keys))
	for i, k := range keys {
		sorted[i] = t.Steps[k.index]
	}
	t.Steps = sorted
}

// Weekday returns a day's place in the week, from 0 for Monday.
func (t *Timeline) Weekday(day int) int { return ((t.Calendar.Weekday+day)%7 + 7) % 7 }

// Midnight returns when a day begins. That of day 0 is at or before the timeline's beginning.
func (t *Timeline) Midnight(day int) time.Duration { return t.LabTime(t.Calendar.Since(day, 0)) }
