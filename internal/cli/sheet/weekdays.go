package sheet

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/travel"
)

var (
	weekdayTokens = regexp.MustCompile(`[\pL\d]+|\p{Pd}|\.\.|[^\s\pZ,;/|+&.]`)
	rangeWords    = regexp.MustCompile(`^(\p{Pd}|\.\.|to|through|thru)$`)

	namedWeeks = map[string]string{"weekdays": "mon-fri", "weekends": "sat-sun", "daily": "mon-sun", "everyday": "mon-sun", "none": "", "never": "", "remote": ""}
)

// ParseWeekday takes a day's English name, its plural, or at least two of its first letters.
func ParseWeekday(word string) (time.Weekday, bool) {
	for day := time.Sunday; day <= time.Saturday && len(word) >= 2; day++ {
		if name, word := strings.ToLower(day.String())+"s", strings.ToLower(word); strings.HasPrefix(name, word) || word == name[:3]+"s" {
			return day, true
		}
	}
	return 0, false
}

// parseWeekdays takes a list of days and ranges. Three days or more that dashes join are a list.
func parseWeekdays(cell string) (travel.Weekdays, error) {
	text, named := namedWeeks[plain(cell)]
	if !named {
		text = strings.ToLower(cell)
	}
	var chains [][]time.Weekday
	sound, joined := true, false
	for _, token := range weekdayTokens.FindAllString(text, -1) {
		switch day, ok := ParseWeekday(token); {
		case ok && joined:
			chains[len(chains)-1], joined = append(chains[len(chains)-1], day), false
		case ok:
			chains = append(chains, []time.Weekday{day})
		case rangeWords.MatchString(token) && len(chains) > 0:
			joined = true
		case token != "and":
			sound = false
		}
	}
	if !sound || joined || len(chains) == 0 && !named {
		return 0, fmt.Errorf("%.40q is not a list of days, such as Mon-Wed, \"Tue Thu\" or none", cell)
	}
	var days []time.Weekday
	for _, chain := range chains {
		for day := chain[0]; len(chain) == 2 && day != chain[1]; day = (day + 1) % 7 {
			days = append(days, day)
		}
		days = append(days, chain...)
	}
	return travel.WeekdaysOf(days...), nil
}
