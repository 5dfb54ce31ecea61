package wan

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// A survey of versions lasts at most surveyWithin, knocks at so many nodes at once, and stands for surveyLasts.
	surveyWithin = time.Second
	surveyAtOnce = 256
	surveyLasts  = 2 * time.Second
)

type survey struct {
	turn  sync.Mutex // held through one, so that callers share it
	ended time.Time
}

// AnyOlder reports whether some node of the roster speaks an older version than this one. Most pairs of nodes seldom
// talk, so it asks those that are not known to be up to date. One that has never answered is taken to be.
func (t *Transport) AnyOlder(ctx context.Context) bool {
	t.survey.turn.Lock()
	defer t.survey.turn.Unlock()
	var doubtful []cluster.Node
	for _, site := range t.config.Roster.Sites() {
		doubtful = append(doubtful, t.config.Roster.Nodes(site)...)
	}
	doubtful = slices.DeleteFunc(doubtful, func(node cluster.Node) bool { return t.Speaks(node) >= t.version })
	if time.Since(t.survey.ended) > surveyLasts {
		t.askVersions(ctx, doubtful)
		t.survey.ended = time.Now()
	}
	return slices.ContainsFunc(doubtful, func(node cluster.Node) bool { return t.Speaks(node) != 0 && t.Speaks(node) < t.version })
}

func (t *Transport) askVersions(ctx context.Context, nodes []cluster.Node) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyWithin) // others rely on it too
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(surveyAtOnce)
	for _, node := range nodes {
		asking.Go(func() error {
			p, err := t.peer(node)
			if err != nil {
				return err
			}
			_, version, err := knock(ctx, t.config.Identity, p.Contact, false)
			if err != nil {
				return err
			}
			return t.heard(p, version)
		})
	}
	_ = asking.Wait() // a node that fails stays as it was last heard
}
