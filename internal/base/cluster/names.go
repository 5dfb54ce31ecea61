// Package cluster names the parts of a Driftdesk cluster and lists its nodes.
package cluster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A Site is the name of a group of nodes that share a LAN, a ledger and an uplink.
type Site string

// A Node is the name of one machine: its site, a slash and a name within the site.
type Node string

// Site returns the site that the node belongs to.
func (n Node) Site() Site {
	site, _, _ := strings.Cut(string(n), "/")
	return Site(site)
}

// An Incarnation is a random number that a node keeps for as long as it is sure
// that its disk holds everything it has written. A reboot starts a new one.
type Incarnation uint64

// A Member is a node in one incarnation.
type Member struct {
	Node        Node
	Incarnation Incarnation
}

// An Epoch numbers a desktop's owners. Every boot and every move takes a higher one.
type Epoch uint64

var validName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// CheckName says why name cannot be given to a site, node, desktop or image, if it cannot.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("name %.80q must be 1 to 63 letters, digits, dots, dashes or underscores, and start with a letter or digit", name)
	}
	return nil
}

var validUser = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._@+'-]{0,127}$`)

// CheckUser says why name cannot be a user's, if it cannot. It may be a mail address, as many logins are.
func CheckUser(name string) error {
	if !validUser.MatchString(name) {
		return fmt.Errorf("name %.140q must be 1 to 128 letters, digits or any of . _ - @ + ', and start with a letter or digit", name)
	}
	return nil
}

// Fold returns the form that two names share if they differ only in letter case.
func Fold(name string) string { return strings.ToLower(name) }

// Twin returns a known name that differs from this one only in letter case, or "". A name that is itself known has no twin.
func Twin[Name ~string](name Name, known []Name) Name {
	i := slices.IndexFunc(known, func(other Name) bool { return strings.EqualFold(string(name), string(other)) })
	if i < 0 || slices.Contains(known, name) {
		return ""
	}
	return known[i]
}

const importPrefix = "import-"

var importName = regexp.MustCompile("^" + importPrefix + "[a-z2-7]{16}$")

// ImportName returns the name that a user's disk has among the images while the request with that ID makes a desktop of it.
func ImportName(id string) string { return importPrefix + id }

// IsImportName reports whether an image's name is such a one.
func IsImportName(name string) bool { return importName.MatchString(name) }
