package revision

import (
	"strconv"
	"strings"
)

// pauseKey begins the keys of a revision that stand for pauses and resumes. No site's name has a colon.
const pauseKey = "pause:"

// AddPauses records the dates of orders that have been seen.
// AddPauses notes the dates of the pauses and resumes that were seen.
func (r Revision) AddPauses(dates []int64) {
	for _, date := range dates {
		r.Counts[pauseKey+strconv.FormatInt(date, 36)] = uint64(date)
	}
}

// Pauses returns the dates that AddPauses has noted.
func (r Revision) Pauses() (dates []int64) {
	for key, date := range r.Counts {
		if strings.HasPrefix(key, pauseKey) {
			dates = append(dates, int64(date))
		}
	}
	return dates
}
