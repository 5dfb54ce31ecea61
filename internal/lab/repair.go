package lab

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
)

const (
	noticeDelay = 500 * time.Millisecond // for a site to notice that a node has come back changed
	repairLimit = 5 * time.Minute
)

// awaitRepair waits until every node of the sites that the last fault hit sees its site whole, and
// each of their desktops has run again or sleeps: a host's replica is not back until its failover has ended.
// A site that never gets there has broken a promise.
func (r *run) awaitRepair(ctx context.Context) {
	sites := r.faults.unrepaired
	r.faults.unrepaired = nil
	if sites == nil || clock.Sleep(ctx, noticeDelay) != nil {
		return
	}
	waiting, cancel := context.WithTimeout(ctx, repairLimit)
	defer cancel()
	for _, site := range sites {
		for _, node := range r.bed.Nodes(site) {
			for err := r.repaired(waiting, node); err != nil && ctx.Err() == nil; err = r.repaired(waiting, node) {
				if clock.Sleep(waiting, retryDelay) != nil {
					r.notRepaired(fmt.Sprintf("%s says: %v", node, err))
					return
				}
			}
		}
	}
	for _, d := range r.existing() {
		if slices.Contains(sites, d.where()) && d.await(waiting, func() bool { return d.history.Running() || d.mayBeAsleep() }) != nil && ctx.Err() == nil {
			r.notRepaired(d.Name + " does not run")
			return
		}
	}
	r.log.Info("repaired", "sites", sites)
}

func (r *run) notRepaired(why string) {
	detail := fmt.Sprintf("%v after fault %d, %s", repairLimit, len(r.faults.facts)-1, why)
	r.violations = append(r.violations, report.Violation{Promise: "repair", Detail: detail})
}

func (r *run) repaired(ctx context.Context, node cluster.Node) error {
	status, err := r.bed.api(node).Status(ctx, &apiv1.StatusRequest{Site: string(node.Site())})
	if err != nil {
		return err
	}
	whole := func(site *apiv1.Site) bool {
		return site.GetLeader() != "" && site.GetDegradedDesktops() == 0 && !slices.ContainsFunc(site.GetNodes(), func(n *apiv1.Node) bool { return !n.GetUp() })
	}
	if !slices.ContainsFunc(status.GetSites(), whole) {
		return fmt.Errorf("its site is not whole: %v", status.GetSites())
	}
	return nil
}
