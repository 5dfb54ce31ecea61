//go:build external

package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/rush"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A morning is a city just after a rush that its first site's link was too small for.
type morning struct {
	city
	pad     func(string) string // lengthens a name
	moves   []*apiv1.Move       // the slowest first
	traffic map[string][]*apiv1.Traffic
}

func newMorning(nameLength int) *morning {
	const moves, minutes = 1200, 180
	m := &morning{city: newCity(), traffic: map[string][]*apiv1.Traffic{}}
	m.pad = func(name string) string { return name + strings.Repeat("W", max(nameLength-len(name), 0)) }
	for i, site := range m.sites {
		m.sites[i] = m.pad(site)
	}
	random, began := rand.New(rand.NewPCG(1, 2)), time.Now().Truncate(time.Minute).Add(-(minutes+30)*time.Minute)
	crowding := func(minute float64) float64 { return max(1-(minute-100)*(minute-100)/3600, 0.05) }
	for i := range moves {
		minute := (random.Float64() + random.Float64()) * minutes / 2
		queued, sending := time.Duration(random.ExpFloat64()*crowding(minute)*float64(6*time.Minute)), time.Duration(10+random.IntN(50))*time.Second
		asked := began.Add(time.Duration(minute * float64(time.Minute)))
		move := &apiv1.Move{
			Id: "m", Desktop: m.pad(fmt.Sprintf("desk-%05d", i)), User: m.pad(fmt.Sprint("user", i)), From: m.sites[1+i%12], To: m.sites[0], State: arrived,
			Requested: timestamppb.New(asked), Ended: timestamppb.New(asked.Add(queued + sending)), Took: durationpb.New(queued + sending),
			Freeze: durationpb.New(90 * time.Millisecond), BytesSent: uint64(sending.Seconds() * 6e6), Punctuality: apiv1.Punctuality_PUNCTUALITY_ON_TIME,
			TimeSpent: &apiv1.TimeSpent{Queued: durationpb.New(queued), Sending: durationpb.New(sending), QueuedAt: m.sites[0]},
		}
		if queued+sending > 15*time.Minute {
			move.Punctuality = apiv1.Punctuality_PUNCTUALITY_LATE
		}
		m.moves, m.traffic[move.GetFrom()] = append(m.moves, move), nil
	}
	slices.SortFunc(m.moves, rush.Slower)
	for minute := range minutes {
		part := crowding(float64(minute))
		m.traffic[m.sites[0]] = append(m.traffic[m.sites[0]], &apiv1.Traffic{
			Start: timestamppb.New(began.Add(time.Duration(minute) * time.Minute)), Length: durationpb.New(time.Minute),
			In: &apiv1.LinkUse{Capacity: 12e6, MoveBytes: uint64(6e8 * part), CopyAheadBytes: uint64(4e8 * (1 - part)), UserBytes: uint64(8e7 * part), LongestQueue: uint32(60 * part)},
		})
	}
	return m
}

func (m *morning) ReportRush(context.Context, *apiv1.ReportRushRequest) (*apiv1.ReportRushResponse, error) {
	report := rush.Report(m.moves, m.traffic, time.Now())
	report.DueWithin = durationpb.New(15 * time.Minute)
	return report, nil
}

func (m *morning) ListMoves(_ context.Context, q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	moves := slices.DeleteFunc(slices.Clone(m.moves), func(move *apiv1.Move) bool {
		return !slices.Contains([]string{"", move.GetUser()}, q.GetUser()) || !slices.Contains([]string{"", move.GetDesktop()}, q.GetDesktop())
	})
	return &apiv1.ListMovesResponse{Moves: moves[:min(len(moves), int(q.GetLimit()))]}, nil
}

// GetDesktop knows only the desktop of the slowest move. The others have been erased.
func (m *morning) GetDesktop(_ context.Context, q *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	move := m.moves[0]
	if q.GetName() != move.GetDesktop() {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("there is no such desktop"))
	}
	host := move.GetTo() + "/" + m.pad("1")
	return &apiv1.GetDesktopResponse{Desktop: &apiv1.Desktop{
		Name: move.GetDesktop(), User: move.GetUser(), State: apiv1.DesktopState_DESKTOP_STATE_RUNNING, Site: move.GetTo(), Host: host, Replicas: []string{host, host, host},
		Epoch: 7, Image: m.pad("office"), MemoryBytes: 8 << 30, DiskBytes: 60 << 30, Moves: m.moves[:1],
	}}, nil
}

func (m *morning) ListStandbys(context.Context, *apiv1.ListStandbysRequest) (*apiv1.ListStandbysResponse, error) {
	standby := &apiv1.Standby{Site: m.sites[1], Keeper: m.sites[1] + "/" + m.pad("1"), Refreshed: true, Compared: timestamppb.Now()}
	return &apiv1.ListStandbysResponse{Standbys: []*apiv1.Standby{standby}}, nil
}

func (m *morning) SearchDesktops(context.Context, *apiv1.SearchDesktopsRequest) (*apiv1.SearchDesktopsResponse, error) {
	answer := &apiv1.SearchDesktopsResponse{Matches: 5}
	for _, move := range m.moves[:5] {
		answer.Desktops = append(answer.Desktops, &apiv1.DesktopSummary{
			Name: move.GetDesktop(), User: move.GetUser(), Site: move.GetTo(), Host: move.GetTo() + "/" + m.pad("1"), State: apiv1.DesktopState_DESKTOP_STATE_RECOVERING,
			Image: m.pad("office"), MemoryBytes: 8 << 30, StandbySites: m.sites[:5], Move: move, Degraded: true, Pinned: true,
		})
	}
	return answer, nil
}

func (m *morning) ListEvents(context.Context, *apiv1.ListEventsRequest) (*apiv1.ListEventsResponse, error) {
	answer := new(apiv1.ListEventsResponse)
	for i, move := range m.moves[:5] {
		answer.Events = append(answer.Events, &apiv1.Event{
			Site: move.GetTo(), Seq: uint64(i), Time: move.GetEnded(), By: move.GetUser(), ByUser: true, Action: "move.arrived", Subject: move.GetDesktop(), OfDesktop: true,
			Detail: fmt.Sprintf("from %s to %s", move.GetFrom(), move.GetTo()), Length: move.GetTook(),
		})
	}
	return answer, nil
}

func (m *morning) GetImageSkew(context.Context, *apiv1.GetImageSkewRequest) (*apiv1.GetImageSkewResponse, error) {
	image := &apiv1.ImageSkew{Name: m.pad("office"), Layers: []string{strings.Repeat("a", 64)}}
	for _, site := range m.sites {
		image.Sites = append(image.Sites, &apiv1.SiteSkew{Site: site, Lacks: []*apiv1.Lack{{Layer: image.GetLayers()[0], Nodes: []string{site + "/" + m.pad("1")}}}})
	}
	return &apiv1.GetImageSkewResponse{Images: []*apiv1.ImageSkew{image}}, nil
}

// MeasureRush has 400 users commute to the first site, whose link is too small for them.
func (m *morning) MeasureRush(context.Context, *apiv1.MeasureRushRequest) (*apiv1.MeasureRushResponse, error) {
	answer := &apiv1.MeasureRushResponse{Time: timestamppb.Now(), TimeScale: 1, DueWithin: durationpb.New(15 * time.Minute)}
	for _, site := range m.sites {
		answer.Sites = append(answer.Sites, &apiv1.SiteMeasures{Name: site, Nodes: 3, Mbit: 100, CopyAhead: true})
	}
	for i, move := range m.moves[:400] {
		home, work, left := cluster.Site(move.GetFrom()), cluster.Site(move.GetTo()), move.GetRequested().AsTime().Add(-10*time.Hour)
		routine := policy.Routine{Site: home, Trips: []policy.Trip{{From: home, To: work, Asked: left}, {From: work, To: home, Asked: left.Add(9 * time.Hour)}}}
		answer.Desktops = append(answer.Desktops, &apiv1.DesktopMeasures{
			Name: move.GetDesktop(), User: move.GetUser(), Routine: wire.Append(nil, routine), MemoryBytes: 8 << 30, WholeBytes: 4 << 30, HotBytes: 30 << 20,
			ChurnBytesPerSecond: float64(10e3 + 150*i), LackingBytes: map[string]uint64{move.GetTo(): 0},
		})
	}
	return answer, nil
}

// fits checks that the page has nothing to scroll to sideways, and nothing that a card or a dialog cuts off.
func (b tab) fits() {
	b.t.Helper()
	require.Empty(b.t, evaluate[[]string](b.t, b, `[document.documentElement, ...document.querySelectorAll('.card, .scroll, dialog[open], .figures > div')]
		.filter(e => e.scrollWidth > e.clientWidth + 1).map(e => e.className + ' by ' + (e.scrollWidth - e.clientWidth) + ' px: ' + e.textContent.slice(0, 80))`))
}

func TestTheConsoleLeadsFromALateUserToTheMove(t *testing.T) {
	m := newMorning(0)
	b := openFakeConsole(t, m)
	b.shows("sites", "39 of 40")
	b.do(chromedp.EmulateViewport(1280, 1400), chromedp.KeyEvent("6"))
	b.has("#on-time", `^9\d\.\d%$`)
	b.has("#links tbody tr:first-child", `^airport-1 in\s+1,200`)
	b.has("#load-in .stacked", `Moves \d+ Mbit/s`)
	b.has("#late tbody tr:first-child", `late.*queued for the link of airport-1`)
	b.screenshot("rush")

	t.Log("The move is found although its desktop is gone.")
	late := m.moves[1]
	b.press("#user", late.GetUser())
	b.has("#late .name", "^"+late.GetUser()+"$")
	b.press("#late .name", kb.Enter)
	b.has("h1", late.GetDesktop())
	b.has("#spent", `min queued for the link of airport-1.* s sending`)
}

func TestTheConsoleForecastsAndTriesAFasterLink(t *testing.T) {
	b := openFakeConsole(t, newMorning(0))
	b.do(chromedp.EmulateViewport(1280, 1300))
	b.visit("#rush")
	b.press(".title .segments button:last-child", kb.Enter)
	b.has("#outlook tbody tr:first-child", `^airport-1\s.*100 Mbit/s\s+needs \d+ Mbit/s`)
	b.has("#late tbody", `^user\d+`)
	b.screenshot("forecast")
	b.press("#outlook button", kb.Enter)
	b.has("#expected", `^(9[7-9]|100)\.`)
}

func TestTheConsoleFitsIn1280PixelsWhateverTheNames(t *testing.T) {
	t.Parallel()
	for _, length := range []int{0, 12, 63} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			m := newMorning(length)
			b := openFakeConsole(t, m)
			b.do(chromedp.EmulateViewport(1280, 1100))
			for _, view := range [][2]string{
				{"overview", "tbody"}, {"nodes", "tbody"}, {"desktops", "tbody"}, {"images", "tbody"}, {"history?subject=" + m.pad("d"), "tbody"},
				{"rush", "#late tbody"}, {"rush?look=ahead", "#outlook"}, {"desktop?name=" + m.moves[0].GetDesktop(), "#standbys tbody"},
			} {
				b.visit("#" + view[0])
				name, _, _ := strings.Cut(view[0], "?")
				b.has(fmt.Sprintf("main[data-key=%s] %s", name, view[1]), ".")
				b.screenshot(name)
				b.fits()
			}
			b.press("#move", kb.Enter)
			b.has("#dialog-title", "Move")
			b.fits()
		})
	}
}
