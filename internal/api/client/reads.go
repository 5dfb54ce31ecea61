package client

import (
	"path"
	"slices"
	"strings"
)

// readingVerbs begin the names of the calls that change nothing.
var readingVerbs = []string{"Status", "Get", "List", "Observe", "Watch", "Search", "Report", "Measure", "Inspect", "Verify", "Find", "Export", "Forecast", "Plan"}

// OnlyReads reports whether a call, given by its name or its path, changes nothing that an order could.
func OnlyReads(procedure string) bool {
	return slices.ContainsFunc(readingVerbs, func(verb string) bool { return strings.HasPrefix(path.Base(procedure), verb) })
}
