package census

import (
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func matcher(q *apiv1.ListDesktopsRequest) func(wanted, name string) bool {
	return func(wanted, name string) bool {
		return wanted == "" || wanted == name || q.GetAnyCase() && strings.EqualFold(wanted, name)
	}
}

// WantedBy returns whether a list has a desktop.
func WantedBy(q *apiv1.ListDesktopsRequest) func(name, user string) bool {
	matches, names := matcher(q), slices.Sorted(slices.Values(q.GetNames()))
	return func(name, user string) bool {
		_, named := slices.BinarySearch(names, name)
		return matches(q.GetUser(), user) && matches(q.GetName(), name) && (named || len(names) == 0)
	}
}
