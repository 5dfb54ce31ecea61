//go:build external

package e2e

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// A hamlet is three sites and ann's desktop, which is on its way from east to north until it has arrived. North has three desktops, and can fall silent.
type hamlet struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	arrived, silent atomic.Bool
}

func (*hamlet) ObserveSite(context.Context, *apiv1.ObserveSiteRequest) (*apiv1.ObserveSiteResponse, error) {
	return new(apiv1.ObserveSiteResponse), nil
}

func (h *hamlet) WatchSites(ctx context.Context, _ *apiv1.WatchSitesRequest, stream *connect.ServerStream[apiv1.WatchSitesResponse]) error {
	for pace := time.Tick(poll); ctx.Err() == nil; <-pace {
		news := &apiv1.WatchSitesResponse{Node: "east/1", Operator: "ana", Role: "admin", Sites: []string{"east", "north", "west"}}
		for _, name := range news.GetSites() {
			site := &apiv1.Site{Name: name, Leader: name + "/1", Nodes: []*apiv1.Node{{Name: name + "/1", Up: true}, {Name: name + "/2", Up: true, Draining: true}}}
			if name == "north" && h.silent.Load() {
				site = &apiv1.Site{Name: name, Error: "no node answered"}
			} else if name == "north" {
				site.Desktops = 3
			}
			news.Observations = append(news.Observations, &apiv1.ObserveSiteResponse{Site: site})
		}
		if err := stream.Send(news); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (h *hamlet) GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	m := &apiv1.Move{Id: "m", Desktop: "ann", From: "east", To: "north", State: apiv1.MoveState_MOVE_STATE_COPYING, Requested: timestamppb.Now()}
	d := &apiv1.Desktop{Name: "ann", Site: "east", Host: "east/1", State: apiv1.DesktopState_DESKTOP_STATE_RUNNING, Moves: []*apiv1.Move{m}}
	if h.arrived.Load() {
		d.Site, d.Host, m.State, m.Ended = "north", "north/1", apiv1.MoveState_MOVE_STATE_ARRIVED, timestamppb.Now()
	}
	return &apiv1.GetDesktopResponse{Desktop: d}, nil
}

func (h *hamlet) ForecastMove(context.Context, *apiv1.ForecastMoveRequest) (*apiv1.ForecastMoveResponse, error) {
	return &apiv1.ForecastMoveResponse{AlreadyThere: h.arrived.Load(), Wait: "moves are paused"}, nil
}

func (*hamlet) ListStandbys(context.Context, *apiv1.ListStandbysRequest) (*apiv1.ListStandbysResponse, error) {
	return &apiv1.ListStandbysResponse{Standbys: []*apiv1.Standby{{Site: "west", Keeper: "west/1", Refreshed: true, Compared: timestamppb.Now()}}}, nil
}

func (*hamlet) SearchDesktops(context.Context, *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	return &apiv1.SearchDesktopsResponse{UnreachableSites: []string{"north"}, Desktops: []*apiv1.DesktopSummary{{Name: "ann", Site: "north", Hearsay: true}}}, nil
}

func TestTheConsoleShowsNothingAsLiveThatEventsHaveOvertaken(t *testing.T) {
	h := new(hamlet)
	b := openFakeConsole(t, h)
	b.shows("sites", "3 of 3")
	b.visit("#desktop?name=ann")

	b.press("#move", kb.Enter)
	b.has("#to option", `east/2 \(under a drain\)`)
	b.press("#to", "n")
	b.has("#forecast", "would have to wait")
	h.arrived.Store(true)
	b.has("#forecast", "already there")
	b.has("#to option:checked", `^north \(it is there now\)$`)
	b.screenshot("there-now")
	b.press("#to", kb.Escape)

	h.arrived.Store(false)
	b.press("#cancel", kb.Enter)
	b.has("#confirm", "Cancel the move")
	h.arrived.Store(true)
	b.has("dialog", "nothing to cancel: the move has ended as arrived")
	b.has("#confirm", "^$")
	b.press("dialog button", kb.Enter)

	b.has("#standbys", "kept fresh")
	h.silent.Store(true)
	b.has("#standbys .badge", "^old$")
	b.has("#move", "^$")
	require.Zero(t, evaluate[int](t, b, "document.querySelectorAll('main .badge.good:not(#move-state *, .pick *)').length"))
	b.screenshot("silent-desktop")

	b.visit("#overview")
	b.shows("unreachable", "3")
	b.press("#unreachable", kb.Enter)
	b.shows("matches", "3 desktops")
	b.has("#unlisted", "other 2 desktops")
	b.screenshot("unlisted")

	t.Log("A tab that has never heard the site counts what the list has.")
	b.visit("#overview")
	evaluate[bool](t, b, "(location.reload(), true)")
	b.has("#alarms", "left out of the totals")
	b.shows("unreachable", "1")
}
