package wan

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// A survey of versions lasts at most surveyWithin, and knocks at so many nodes at once.
	surveyWithin = 500 * time.Millisecond
	surveyAtOnce = 256

	// silentFor is how long a node that has not answered is left out, so that it does not hold up every survey.
	silentFor = time.Minute
)

// AnyOlder reports whether some node of the roster speaks an older version than this one. Most pairs of nodes seldom talk,
// so it asks all that are not known to be up to date. One that is silent counts as it was last heard,
// and not at all if it never was, since it may never return.
func (t *Transport) AnyOlder(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyWithin)
	defer cancel()
	var older atomic.Bool
	var doubtful []cluster.Node
	var asking errgroup.Group
	asking.SetLimit(surveyAtOnce)
	for _, site := range t.config.Roster.Sites() {
		for _, node := range t.config.Roster.Nodes(site) {
			if t.Speaks(node) >= t.version {
				continue
			}
			if doubtful = append(doubtful, node); t.silent.lately(node) {
				continue
			}
			asking.Go(func() error {
				if version := t.askVersion(ctx, node); t.isOlder(version) {
					older.Store(true)
					cancel()
				} else if version == 0 && !older.Load() {
					t.silent.Store(node, time.Now())
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // none fails
	return older.Load() || slices.ContainsFunc(doubtful, func(node cluster.Node) bool { return t.isOlder(t.Speaks(node)) })
}

// isOlder leaves out a version that is unknown, or too old to talk to.
func (t *Transport) isOlder(version int) bool {
	return version < t.version && Compatible(t.version, version)
}

// silentNodes has when each last failed to answer a survey.
type silentNodes struct{ sync.Map }

func (s *silentNodes) lately(node cluster.Node) bool {
	at, ok := s.Load(node)
	return ok && time.Since(at.(time.Time)) < silentFor
}

// askVersion returns zero for a node that does not answer.
func (t *Transport) askVersion(ctx context.Context, node cluster.Node) int {
	p, err := t.peer(node)
	if err != nil {
		return 0
	}
	_, version, err := knockAt(ctx, t.config.Identity, p.Contact, false)
	if err != nil || t.heard(p, version) != nil {
		return 0
	}
	return version
}
