package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apitest"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// A bereavedNode has lost desktops, and a plan that has the given risks. A test changes them only between calls.
type bereavedNode struct {
	fakeNode
	lost  []*apiv1.LostDesktop
	risks []string
}

func newBereavedNode(t *testing.T) *bereavedNode {
	n, c := new(bereavedNode), apitest.NewCluster(t)
	c.Add("harbor/n1", n)
	settings, err := toml.Marshal(c.Settings)
	require.NoError(t, err)
	t.Setenv(clientVariable, writeFile(t, settings))
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	return n
}

func (n *bereavedNode) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *bereavedNode) ListLostDesktops(context.Context, *apiv1.ListLostDesktopsRequest) (answer *apiv1.ListLostDesktopsResponse, _ error) {
	n.set(func() { answer = &apiv1.ListLostDesktopsResponse{LostSites: []string{"airport"}, Desktops: n.lost} })
	return answer, nil
}

func (n *bereavedNode) RecoverDesktop(_ context.Context, q *apiv1.RecoverDesktopRequest) (*apiv1.RecoverDesktopResponse, error) {
	n.keep(q)
	return new(apiv1.RecoverDesktopResponse), nil
}

func (n *bereavedNode) RecoverSite(_ context.Context, q *apiv1.RecoverSiteRequest) (answer *apiv1.RecoverSiteResponse, _ error) {
	n.keep(q)
	n.set(func() { answer = &apiv1.RecoverSiteResponse{Risks: n.risks} })
	if accepted := q.GetAcceptedRisks(); len(accepted) > 0 && !slices.Equal(accepted, client.Unread) && len(accepted) < len(answer.GetRisks()) {
		refusal := connect.NewError(connect.CodeFailedPrecondition, errors.New("the plan is worse"))
		detail, err := connect.NewErrorDetail(&apiv1.Overtaken{Risks: answer.GetRisks()})
		refusal.AddDetail(detail)
		return nil, errors.Join(refusal, err)
	}
	return answer, nil
}

// lostAsOf has a checkpoint from the given second, unless that is zero.
func lostAsOf(name string, second int64) *apiv1.LostDesktop {
	d := &apiv1.LostDesktop{Name: name, Id: name, Site: "airport"}
	if at := time.Unix(second, 0); second != 0 {
		d.Checkpoints = []*apiv1.Checkpoint{{Node: "harbor/n1", Epoch: 1, AsOf: timestamppb.New(at), Root: at.String()}}
	}
	return d
}

func TestDesktopRecoverIsHeldToThePlanThatWasRead(t *testing.T) {
	type lost = []*apiv1.LostDesktop
	for name, c := range map[string]struct {
		now     lost
		line    string
		refused bool
	}{
		"the same":                  {lost{lostAsOf("ann", 20)}, "--yes", false},
		"a later checkpoint":        {lost{lostAsOf("ann", 30)}, "--yes", false},
		"an earlier checkpoint":     {lost{lostAsOf("ann", 10)}, "--yes", true},
		"the same, by name":         {lost{lostAsOf("ann", 10)}, "ann --yes", true},
		"one that was chosen":       {lost{lostAsOf("ann", 10)}, "ann --from harbor --yes", true},
		"another desktop":           {lost{lostAsOf("ann", 20), lostAsOf("bob", 20)}, "--yes", true},
		"another desktop, by name":  {lost{lostAsOf("ann", 20), lostAsOf("bob", 20)}, "bob --yes", true},
		"any plan":                  {lost{lostAsOf("ann", 10), lostAsOf("bob", 20)}, "--yes --any-plan", false},
		"discarding what was shown": {lost{lostAsOf("ann", 20)}, "ann --discard --yes", false},
		"discarding a later one":    {lost{lostAsOf("ann", 30)}, "ann --discard --yes", true},
		"discarding a first one":    {lost{lostAsOf("cy", 30)}, "cy --discard --yes", true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newBereavedNode(t)
			n.set(func() { n.lost = lost{lostAsOf("ann", 20), lostAsOf("cy", 0)} })
			succeed(t, "desktop recover")
			n.set(func() { n.lost = c.now })
			if c.refused {
				o := invoke(t.Context(), "desktop recover "+c.line)
				require.Equal(t, exitRefused, o.code)
				require.Contains(t, o.stdout, "Nothing has changed")
				require.Nil(t, n.request())
			}
			succeed(t, "desktop recover "+c.line)
			require.NotNil(t, n.request())
		})
	}
}

func TestAMistypedSourceIsNotTakenForTheLackOfACheckpoint(t *testing.T) {
	n := newBereavedNode(t)
	n.set(func() { n.lost = []*apiv1.LostDesktop{lostAsOf("ann", 20)} })
	require.Contains(t, invoke(t.Context(), "desktop recover ann --from harbour").stderr, "and others do")
}

func TestSiteRecoverSendsThePlanThatWasRead(t *testing.T) {
	n := newBereavedNode(t)
	accepted := func() []string { return n.request().(*apiv1.RecoverSiteRequest).GetAcceptedRisks() }
	n.set(func() { n.risks = []string{"disk n3"} })
	succeed(t, "site recover harbor")

	n.set(func() { n.risks = []string{"disk n2", "disk n3"} })
	require.Equal(t, exitRefused, invoke(t.Context(), "site recover harbor/n1 --yes").code)
	require.Equal(t, []string{"disk n3"}, accepted())
	succeed(t, "site recover harbor --yes")
	require.Len(t, accepted(), 2, "the refusal has shown them")
	succeed(t, "site recover harbor --yes")
	require.Equal(t, client.Unread, accepted(), "a plan that was carried out accepts nothing more")
}

func TestAPlansIDAcceptsThatPlanOnAnyMachineAndNoOther(t *testing.T) {
	for _, order := range []string{"site recover harbor", "desktop recover", "desktop recover ann --discard"} {
		n := newBereavedNode(t)
		stand := func(second int64, risks ...string) {
			n.set(func() { n.lost, n.risks = []*apiv1.LostDesktop{lostAsOf("ann", second)}, risks })
		}
		stand(20, "disk n3")
		shown := strings.Fields(succeed(t, order))
		line := order + " --yes --plan " + shown[len(shown)-1]

		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		stand(10, "disk n2")
		for range 2 {
			require.Equal(t, exitRefused, invoke(t.Context(), line).code, order)
		}
		stand(20, "disk n3")
		succeed(t, line)
		if q, ok := n.request().(*apiv1.RecoverSiteRequest); ok {
			require.Equal(t, []string{"disk n3"}, q.GetAcceptedRisks())
		}
	}
}

func TestABareYesRecoversNoDesktopWhosePlanWasNotRead(t *testing.T) {
	n := newBereavedNode(t)
	n.set(func() { n.lost = []*apiv1.LostDesktop{lostAsOf("ann", 20)} })
	require.Equal(t, exitRefused, invoke(t.Context(), "desktop recover ann --yes").code)
	require.Nil(t, n.request())
}

func TestAnEmptyListOfLostDesktopsAcceptsNone(t *testing.T) {
	n := newBereavedNode(t)
	succeed(t, "desktop recover")
	n.set(func() { n.lost = []*apiv1.LostDesktop{lostAsOf("ann", 20)} })
	require.Equal(t, exitRefused, invoke(t.Context(), "desktop recover --yes").code)
	require.Nil(t, n.request())
	succeed(t, "desktop recover --yes")
}

// A fadingNode lists its site's nodes, and may fail every recovery by closing its server.
type fadingNode struct {
	bereavedNode
	members []*apiv1.Member
	dies    func()
}

func (n *fadingNode) ListMembers(context.Context, *apiv1.ListMembersRequest) (*apiv1.ListMembersResponse, error) {
	return &apiv1.ListMembersResponse{Members: n.members}, nil
}

func (n *fadingNode) RecoverDesktop(ctx context.Context, q *apiv1.RecoverDesktopRequest) (*apiv1.RecoverDesktopResponse, error) {
	if n.dies != nil {
		n.dies()
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("gone"))
	}
	return n.bereavedNode.RecoverDesktop(ctx, q)
}

func TestARecoveryInAnUpgradeGoesOnAtAnotherNodeOfItsSite(t *testing.T) {
	nodes, cluster := []*fadingNode{{}, {}}, apitest.NewCluster(t)
	first, second := cluster.Add("harbor/n1", nodes[0]), cluster.Add("harbor/n2", nodes[1])
	for _, n := range nodes {
		n.lost = []*apiv1.LostDesktop{lostAsOf("ann", 20)}
		n.sites = []*apiv1.Site{{Name: "harbor", Protocol: 5}, {Name: "downtown", Protocol: 4}}
		n.members = []*apiv1.Member{{Name: "harbor/n2", Api: second.Listener.Addr().String()}}
	}
	nodes[0].dies = func() {
		_ = first.Listener.Close()
		first.CloseClientConnections()
	}
	settings, err := toml.Marshal(cluster.Settings)
	require.NoError(t, err)
	t.Setenv(clientVariable, writeFile(t, settings))
	t.Setenv("XDG_CACHE_HOME", t.TempDir())

	succeed(t, "desktop recover --yes --any-plan")
	require.NotNil(t, nodes[1].request())
}

func TestALostDesktopWithNoCheckpointIsNotShownAsNobodys(t *testing.T) {
	n := newBereavedNode(t)
	n.set(func() { n.lost = []*apiv1.LostDesktop{lostAsOf("ann", 20), lostAsOf("cy", 0)} })
	require.Regexp(t, `(?s)ann +- +airport.*cy +\(unknown\) +airport`, succeed(t, "desktop recover"))
}

func TestADiscardErasesNoSnapshotThatWasNotShown(t *testing.T) {
	n := newBereavedNode(t)
	has := func(id string) {
		d := lostAsOf("ann", 0)
		d.Snapshot = &apiv1.Snapshot{Id: id, Name: "monday"}
		n.set(func() { n.lost = []*apiv1.LostDesktop{d} })
	}
	has("1")
	o := invoke(t.Context(), "desktop recover ann --discard --yes")
	require.Equal(t, exitRefused, o.code)
	require.Contains(t, o.stdout, "ann has snapshots, of which the latest is monday")

	has("2")
	shown := strings.Fields(o.stdout)
	require.Equal(t, exitRefused, invoke(t.Context(), "desktop recover ann --discard --yes --plan "+shown[len(shown)-1]).code)
	require.Equal(t, exitRefused, invoke(t.Context(), "desktop recover ann --discard --yes").code)
	require.Nil(t, n.request())
	succeed(t, "desktop recover ann --discard --yes")
	require.NotNil(t, n.request())
}
