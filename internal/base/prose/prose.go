// Package prose builds the sentences that operators read.
package prose

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxNamed = 8 // in one sentence

// Enumerate lists names for a sentence, and only counts those after the first few.
func Enumerate[Name ~string](names []Name) string {
	var words []string
	for _, name := range names[:min(len(names), maxNamed)] {
		words = append(words, string(name))
	}
	if more := len(names) - len(words); more > 0 {
		words = append(words, fmt.Sprintf("%d more", more))
	}
	if last := len(words) - 1; last > 0 {
		return strings.Join(words[:last], ", ") + " and " + words[last]
	}
	return strings.Join(words, "")
}

// Either chooses between two texts.
func Either(b bool, yes, no string) string {
	if b {
		return yes
	}
	return no
}

// Findings holds the desktops of which each statement is true, so that thousands take one sentence.
type Findings map[string][]string

// Add notes that a statement is true of a desktop.
func (f Findings) Add(statement, desktop string) { f[statement] = append(f[statement], desktop) }

// Sentences returns one for each statement, in order.
func (f Findings) Sentences() []string {
	var all []string
	for _, statement := range slices.Sorted(maps.Keys(f)) {
		slices.Sort(f[statement])
		all = append(all, statement+": "+Enumerate(f[statement]))
	}
	return all
}

// Length gives a time to the hour if it is over a day, and otherwise to the minute or the second. It rounds down.
func Length(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d >= day:
		return fmt.Sprintf("%dd%dh", d/day, d%day/time.Hour)
	case d >= time.Hour:
		return fmt.Sprintf("%dh%dm", d/time.Hour, d%time.Hour/time.Minute)
	}
	return d.Truncate(time.Second).String()
}
