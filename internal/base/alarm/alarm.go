// Package alarm has the table of all that an operator can be alarmed by.
//
// A Kind is a row of that table, and an Alarm is one case of it, with a sentence that has the particulars.
// 'status', the console, the metric driftdesk_alarms, the example alerts and docs/alarms.md all come from the table.
package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/prose"
)

// A Severity says how soon somebody should look.
type Severity string

// Critical means that people cannot work, or that data or access is at stake. A Warning can wait for office hours.
const (
	Critical Severity = "critical"
	Warning  Severity = "warning"
)

// About says what an alarm's subjects are the names of.
type About string

// The sorts of subject.
const (
	Sites       About = "site"
	Nodes       About = "node"
	Desktops    About = "desktop"
	Images      About = "image"
	Credentials About = "credential"
)

// A Kind is a row of the table.
type Kind struct {
	Code     string // operators' scripts and alerts rely on it, so it never changes
	About    About
	Severity Severity
	After    time.Duration // how long it must last before the example alert fires
	Meaning  string        // whole sentences
	Advice   string        // whole sentences that hold in every case, so a command that can lose data belongs in the Alarm's Text
	Runbook  string        // a page of docs/, and a heading of it
}

// Named returns the kind that has a code. One that only a later release knows is Uncoded.
func Named(code string) *Kind {
	if i := slices.IndexFunc(Kinds, func(k *Kind) bool { return k.Code == code }); i >= 0 {
		return Kinds[i]
	}
	return Uncoded
}

// An Alarm is something that is wrong at a site.
type Alarm struct {
	*Kind
	Subjects []string
	Text     string
}

// A List collects a site's alarms. Its zero value is empty.
type List struct {
	raised []Alarm
	noted  map[statement][]mention
}

type mention struct{ subject, as string }

type statement struct {
	*Kind
	text string
}

// Raise adds an alarm that has one subject, which is a name of any type.
func (l *List) Raise(k *Kind, subject any, format string, args ...any) {
	l.RaiseAll(k, []string{fmt.Sprint(subject)}, format, args...)
}

// RaiseAll adds an alarm that has several subjects.
func (l *List) RaiseAll(k *Kind, subjects []string, format string, args ...any) {
	l.Add(Alarm{k, subjects, fmt.Sprintf(format, args...)})
}

// Add adds alarms as they are.
func (l *List) Add(alarms ...Alarm) { l.raised = append(l.raised, alarms...) }

// Note records that a statement is true of a subject. All of which it is true share one alarm, which ends with their names.
func (l *List) Note(k *Kind, text, subject string) { l.NoteAs(k, text, subject, subject) }

// NoteAs is Note for a subject of which the sentence says more than its name.
func (l *List) NoteAs(k *Kind, text, subject, as string) {
	if l.noted == nil {
		l.noted = map[statement][]mention{}
	}
	l.noted[statement{k, text}] = append(l.noted[statement{k, text}], mention{subject, as})
}

// All returns those that were raised, in that order, and then those that were noted.
func (l *List) All() []Alarm {
	var noted []Alarm
	for s, mentions := range l.noted {
		slices.SortFunc(mentions, func(a, b mention) int { return cmp.Compare(a.as, b.as) })
		var subjects, words []string
		for _, m := range mentions {
			subjects, words = append(subjects, m.subject), append(words, m.as)
		}
		noted = append(noted, Alarm{s.Kind, subjects, s.text + ": " + prose.Enumerate(words)})
	}
	slices.SortFunc(noted, func(a, b Alarm) int { return cmp.Compare(a.Text, b.Text) })
	return slices.Concat(l.raised, noted)
}

// Count returns how many subjects have each kind of alarm.
func Count(alarms []Alarm) map[*Kind]int {
	counts, seen := map[*Kind]int{}, map[statement]bool{}
	for _, a := range alarms {
		for _, subject := range a.Subjects {
			if !seen[statement{a.Kind, subject}] {
				seen[statement{a.Kind, subject}] = true
				counts[a.Kind]++
			}
		}
	}
	return counts
}
