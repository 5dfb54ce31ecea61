package revision

import (
	"hash/fnv"
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// labelKey begins the key that says what a revision is of. Its count tells one user's from another's.
// That of a desktop or a name has no label, since its one key says so. Nor has any that a node of protocol version 6 gave.
const labelKey = "of:"

// labelOf returns an empty key for a subject whose revision has no label.
func labelOf(subject *apiv1.GetRevisionRequest) (key string, count uint64) {
	switch subject := subject.GetSubject().(type) {
	case *apiv1.GetRevisionRequest_Site, *apiv1.GetRevisionRequest_EverySite: // the second is the sum of the first
		return labelKey + "sites", 0
	case *apiv1.GetRevisionRequest_User:
		name := fnv.New32a()
		name.Write([]byte(subject.User))
		return labelKey + "user", uint64(name.Sum32())
	case *apiv1.GetRevisionRequest_Roster:
		return labelKey + "roster", 0
	case *apiv1.GetRevisionRequest_Settings:
		return labelKey + "settings", 0
	case *apiv1.GetRevisionRequest_Recovery:
		return labelKey + "recovery", 0
	}
	return "", 0
}

// Label has an answer of GetRevision say what it is of.
func Label(answer *apiv1.GetRevisionResponse, subject *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	r, err := Parse(answer.GetRevision())
	if key, count := labelOf(subject); r != nil && key != "" {
		r.Counts[key] = count
		return r.Answer(), nil
	}
	return answer, err
}

// ErrIfForAnother refuses an order whose revision is not of its subject, in a cluster with those sites.
func ErrIfForAnother(q client.Order, sites []cluster.Site) error {
	r, err := Parse(q.GetSeen())
	if r == nil {
		return err
	}
	subject := client.Subject(q)
	switch q.(type) {
	case *apiv1.RecordPauseRequest, *apiv1.RecordImageRequest: // which pass on the revision of another
		subject = &apiv1.GetRevisionRequest{Subject: new(apiv1.GetRevisionRequest_EverySite)}
	}
	var name string
	if named, ok := q.(client.DesktopOrder); ok {
		name = named.GetName()
	}
	if subject == nil && name == "" || r.isOf(subject, name, sites) { // the first makes no use of it
		return nil
	}
	return ErrMalformed(q.GetSeen())
}

// isOf takes a nil subject for the desktop that has the name.
func (r *Revision) isOf(subject *apiv1.GetRevisionRequest, name string, sites []cluster.Site) bool {
	keys, labelled := slices.Collect(maps.Keys(r.Counts)), false
	if i := slices.IndexFunc(keys, func(key string) bool { return strings.HasPrefix(key, labelKey) }); i >= 0 {
		if key, count := labelOf(subject); keys[i] != key || r.Counts[key] != count {
			return false
		}
		keys, labelled = slices.Delete(keys, i, i+1), true
	}
	isSite := func(key string) bool { return slices.Contains(sites, cluster.Site(key)) }
	dated := r.At.UnixMicro() > 0
	switch subject.GetSubject().(type) {
	case nil, *apiv1.GetRevisionRequest_Choice: // the ledger compares the key with the desktop's ID
		return len(keys) == 1 && keys[0] != name && !isSite(keys[0]) && !strings.ContainsAny(keys[0], "/"+SilentSites)
	case *apiv1.GetRevisionRequest_DesktopName:
		return slices.Equal(keys, []string{name})
	case *apiv1.GetRevisionRequest_Site, *apiv1.GetRevisionRequest_EverySite:
		if site := subject.GetSite(); site != "" {
			return dated && slices.Contains(keys, site)
		}
		return dated && (labelled || len(keys) == 0 || slices.ContainsFunc(keys, isSite)) // a site that it lacks goes by the date
	case *apiv1.GetRevisionRequest_User:
		return dated && (len(keys) == 0 || slices.Contains(keys, SilentSites))
	case *apiv1.GetRevisionRequest_Roster, *apiv1.GetRevisionRequest_Settings:
		return dated && len(keys) == 0
	case *apiv1.GetRevisionRequest_Recovery:
		return len(keys) == 1 && cluster.CheckNode(cluster.Node(keys[0])) == nil
	}
	return false
}
