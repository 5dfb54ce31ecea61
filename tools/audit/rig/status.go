package rig

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// siteStatus is part of what `driftdesk status --json` prints of a site.
type siteStatus struct {
	Leader   string
	Degraded int `json:"degraded_desktops"`
	Alarms   []string
	Paused   bool `json:"moves_paused"`
	Nodes    []struct {
		Name     string
		Draining bool
	}
}

// status asks a node about its own site.
func (c *Cluster) status(ctx context.Context, node string) (siteStatus, error) {
	var answer struct{ Sites [1]siteStatus }
	err := c.At(node).Run(ctx, "status", "--site", history.Site(node), "--json", "--retry-for", "200ms").Decode(&answer)
	return answer.Sites[0], err
}

// awaitAlarm wants the site of a sick node to name it in time. It returns when that was seen, or zero.
func (c *Cluster) awaitAlarm(ctx context.Context, f history.Fault) history.Instant {
	peers := slices.DeleteFunc(c.Nodes(history.Site(f.Target)), f.Strikes)
	for Rest(ctx, 500*time.Millisecond) {
		s, err := c.status(ctx, peers[0])
		if slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, f.Target) }) {
			return history.Now()
		}
		if history.Now() > f.From+noticeWithin {
			c.Log.Fail(history.Reports, "", "%v after the start of %s on %s, no alarm names it: %+v, %v", noticeWithin, f.Kind, f.Target, s, err)
			break
		}
	}
	return 0
}

// noteOverlaps remembers the sites at which two faults of one round strike nodes.
func (c *Cluster) noteOverlaps(blows []blow) {
	struck := map[string]bool{}
	for _, b := range blows {
		if site := history.Site(b.Target); !b.Kind.OnUplink() && !b.Kind.ExcusesNothing() {
			if struck[site] {
				c.struckTwice.Store(site, true)
			}
			struck[site] = true
		}
	}
}

// explains reports whether an alarm is the one that a failover leaves for a day, at a site where two replicas could fail at once.
func (c *Cluster) explains(site, alarm string) bool {
	_, twice := c.struckTwice.Load(site)
	return twice && strings.Contains(alarm, "may lack acknowledged writes")
}

// Well says why the cluster is not ready for another fault, if it is not.
func (c *Cluster) Well(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range c.Nodes("") {
		group.Go(func() error {
			s, err := c.status(ctx, node)
			s.Alarms = slices.DeleteFunc(s.Alarms, func(alarm string) bool { return c.explains(history.Site(node), alarm) })
			if err == nil && (s.Leader == "" || s.Degraded > 0 || len(s.Alarms) > 0) {
				return fmt.Errorf("%s says %+v", node, s)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, d := range c.Desktops {
		if _, runs := c.Watcher.Where(d.Name); !runs && d.Role != history.Ordered {
			return fmt.Errorf("%s does not run", d.Name)
		}
	}
	return nil
}
