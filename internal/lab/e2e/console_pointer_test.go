//go:build external

package e2e

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// A commute is a city whose list of desktops in flight is whatever a test has last set.
type commute struct {
	city
	list      atomic.Pointer[apiv1.SearchDesktopsResponse]
	cancelled chan string
}

func (c *commute) set(silent []string, names ...string) {
	list := &apiv1.SearchDesktopsResponse{Matches: uint32(len(names)), UnreachableSites: silent}
	for _, name := range names {
		m := &apiv1.Move{Id: "m-" + name, Desktop: name, From: c.sites[0], To: c.sites[1], Requested: timestamppb.Now()}
		list.Desktops = append(list.Desktops, &apiv1.DesktopSummary{Name: name, Site: m.GetFrom(), Move: m})
	}
	c.list.Store(list)
}

func (c *commute) SearchDesktops(context.Context, *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	return c.list.Load(), nil
}

func (c *commute) CancelMove(_ context.Context, q *apiv1.CancelMoveRequest) (*apiv1.CancelMoveResponse, error) {
	c.cancelled <- q.GetId()
	return &apiv1.CancelMoveResponse{Move: &apiv1.Move{State: apiv1.MoveState_MOVE_STATE_CANCELLED}}, nil
}

// aim moves the pointer to an element. The result clicks at that spot, whatever is there by then.
func (b tab) aim(selector string) (click func()) {
	b.has(selector, ".")
	at := evaluate[[2]float64](b.t, b, "(r => [r.x + r.width/2, r.y + r.height/2])(document.querySelector(%q).getBoundingClientRect())", selector)
	b.do(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, at[0], at[1]))
	return func() { b.do(chromedp.MouseClickXY(at[0], at[1])) }
}

func TestAClickInTheConsoleReachesOnlyWhatItWasAimedAt(t *testing.T) {
	c := &commute{city: newCity(), cancelled: make(chan string, 8)}
	c.set(nil, "ann", "bob", "cy", "di")
	b := openFakeConsole(t, c)
	b.visit("#desktops?filter=moving")

	t.Log("A row above leaves the list.")
	click := b.aim(`[aria-label="Cancel the move of cy"]`)
	c.set(nil, "bob", "cy", "di")
	b.shows("matches", "3 desktops")
	b.screenshot("held")
	click()
	b.shows("dialog-title", "Cancel the move of cy?")
	require.Empty(t, c.cancelled)
	b.aim("#confirm")()
	require.Equal(t, "m-cy", <-c.cancelled)
	b.shows("toast", "Cancelled the move of cy.")
	b.aim("h1")
	b.has("#results .name", `^bob\|cy\|di$`)

	t.Log("A notice pushes the whole table down by about a row.")
	click = b.aim(`[aria-label="Cancel the move of di"]`)
	c.set(c.sites[:1], "bob", "cy", "di")
	b.has("#silent", "No answer")
	click()
	b.has("#toast", "that click did nothing")
	b.has("#dialog", "^$")
	require.Empty(t, c.cancelled)
}
