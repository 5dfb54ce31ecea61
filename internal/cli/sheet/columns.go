package sheet

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

// A Column is one thing that a sheet can say about a desktop.
type Column string

// The columns, by their plainest headings.
const (
	Name   Column = "name"
	Home   Column = "home"
	Work   Column = "work"
	User   Column = "user"
	Image  Column = "image"
	Memory Column = "memory"
	Guest  Column = "guest"
	CPUs   Column = "cpus"
	SSHKey Column = "ssh key"

	LeavesHome Column = "leaves home"
	LeavesWork Column = "leaves work"
	Days       Column = "days"
	SleepAfter Column = "sleep after"
)

// A meaning says how a column is headed. Headings are compared in lower case, by their letters and digits alone.
type meaning struct {
	column   Column
	headings []string       // that are sure to mean it
	hints    []string       // words that suggest it, in a heading that is not one of those
	values   *regexp.Regexp // a cell that suggests it, whatever the heading
}

var meanings = []meaning{
	{Name, strings.Fields("name desktop desktopname desktopid vm vmname computer computername hostname machine machinename"), nil, nil},
	{Home, strings.Fields("home homesite homelocation"), nil, nil},
	{Work, strings.Fields("work worksite worklocation workplace"), nil, nil},
	{User, strings.Fields("user username userid login loginname logon logonname account accountname owner upn userprincipalname samaccountname assignedto assigneduser"),
		strings.Fields("user username login logon account owner assignee assigned uid email mail"), nil},
	{Image, strings.Fields("image imagename baseimage diskimage goldenimage template"), strings.Fields("image template os"), nil},
	{Memory, strings.Fields("memory ram mem memorysize ramsize"), strings.Fields("memory ram mem vram"), regexp.MustCompile(`(?i)^[\d.,]+ ?[mg]i?b$`)},
	{Guest, strings.Fields("guest guestkind guesttype kind"), strings.Fields("guest hypervisor"), regexp.MustCompile(`(?i)^(qemu|stand-?in)$`)},
	{CPUs, strings.Fields("cpus cpu vcpus vcpu cores cpucores cpucount processors numberofcpus"), strings.Fields("cpu cpus vcpu vcpus core cores processor processors threads"), nil},
	{SSHKey, strings.Fields("sshkey sshkeys publickey publickeys sshpublickey pubkey authorizedkeys"), strings.Fields("ssh"), regexp.MustCompile(`^(ssh|ecdsa|sk)-\S+ AAAA`)},
	{LeavesHome, strings.Fields("leaveshome leavehome leaveshomeat homedeparture departshome"), strings.Fields("leaves leave departs departure"), nil},
	{LeavesWork, strings.Fields("leaveswork leavework leavesworkat workdeparture departswork"), strings.Fields("leaves leave departs departure"), nil},
	{SleepAfter, strings.Fields("sleepafter sleepsafter idletimeout"), strings.Fields("sleep sleeps hibernate"), nil},
	{Days, strings.Fields("days officedays usualdays daysinoffice inofficedays daysatwork onsitedays"), nil, regexp.MustCompile(`(?i)^(mon|tue|wed|thu|fri)([a-z]*day)?\W+(tue|wed|thu|fri|sat|sun)`)},
}

// unsupported has words for settings that someone may expect a sheet to take, and that it does not.
var unsupported = strings.Fields("disk storage workload pin pinned")

var (
	wordPattern = regexp.MustCompile(`\pL+|\d+`)
	unitPattern = regexp.MustCompile(`^(.+?)(?:in)?([kmgt]i?b)$`)
)

func words(heading string) []string { return wordPattern.FindAllString(strings.ToLower(heading), -1) }

func plain(heading string) string { return strings.Join(words(heading), "") }

// recognize returns the column that a heading means, or "". A heading such as "RAM (GiB)" also gives the unit of the numbers below it.
func recognize(heading string) (_ Column, unit string) {
	text := plain(heading)
	if parts := unitPattern.FindStringSubmatch(text); parts != nil {
		if column, _ := recognize(parts[1]); column == Memory {
			return Memory, parts[2]
		}
	}
	for _, m := range meanings {
		if slices.Contains(m.headings, text) {
			return m.column, ""
		}
	}
	return "", ""
}

// suggests reports whether a column of an unknown heading, with these cells, may have been meant as this one.
func (m meaning) suggests(heading string, cells []string) bool {
	mistyped := func(known string) bool {
		return len(known) > 3 && levenshtein.ComputeDistance(plain(heading), known) <= len(known)/3 || anagram(plain(heading), known)
	}
	return slices.ContainsFunc(words(heading), func(word string) bool { return slices.Contains(m.hints, word) }) ||
		slices.ContainsFunc(m.headings[:2], mistyped) || m.values != nil && slices.ContainsFunc(cells, m.values.MatchString)
}

func anagram(a, b string) bool {
	return slices.Equal(slices.Sorted(slices.Values([]rune(a))), slices.Sorted(slices.Values([]rune(b))))
}

// assign decides what each of a table's columns means, and returns the place of each that is to be read.
// To pass over a column that its author meant would silently make the wrong desktops, so one that looks like a setting is an error.
func (t *table) assign(o Options) (map[Column]int, error) {
	at, header := map[Column]int{}, Row{Line: t.header.line}
	var others []int
	for i, heading := range t.header.cells {
		column, _ := recognize(heading)
		first, repeated := at[column]
		switch {
		case o.ignores(heading):
		case column == "":
			others = append(others, i)
		case !repeated:
			at[column] = i
		case plain(heading) == string(Name) && plain(t.header.cells[first]) != string(Name): // beside "Desktop", it is a person's
			others = append(others, i)
		case plain(heading) != string(Name) && plain(t.header.cells[first]) == string(Name):
			at[column], others = i, append(others, first)
		default:
			return nil, header.Errorf("there are two %s columns, %.80q and %.80q: take one out, or give --ignore with its heading", column, t.header.cells[first], heading)
		}
	}
	for _, column := range o.Required {
		if _, ok := at[column]; !ok {
			return nil, header.Errorf("there is no %s column", column)
		}
	}
	if o.OnlyRequired {
		maps.DeleteFunc(at, func(column Column, _ int) bool { return !slices.Contains(o.Required, column) })
		return at, nil
	}
	var faults []error
	for _, i := range others {
		heading, cells := t.header.cells[i], t.column(i)
		meant := slices.IndexFunc(meanings, func(m meaning) bool {
			_, taken := at[m.column]
			return !taken && m.suggests(heading, cells)
		})
		switch {
		case len(cells) > 0 && slices.ContainsFunc(words(heading), func(word string) bool { return slices.Contains(unsupported, word) }):
			faults = append(faults, header.Errorf("column %.80q looks like a setting that a sheet cannot make: take it out, or give --ignore %.80[1]q", heading))
		case len(cells) > 0 && meant >= 0:
			faults = append(faults, header.Errorf("column %.80q may be meant as %s: rename it to that, or give --ignore %.80[1]q", heading, meanings[meant].column))
		default:
			o.Ignored(heading)
		}
	}
	return at, errors.Join(faults...)
}
