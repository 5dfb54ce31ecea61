package fleet

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

func TestASiteThatIsDownCostsAListUnderASecondAndASlowOneIsWaitedFor(t *testing.T) {
	takes := map[cluster.Site]time.Duration{"quick": 100 * time.Millisecond, "slow": 3 * time.Second, "distant": 3 * time.Second, "down": time.Hour}
	var contacts []cluster.Contact
	for site := range takes {
		for _, node := range []string{"1", "2", "3"} {
			contacts = append(contacts, cluster.Contact{Node: cluster.Node(string(site) + "/" + node)})
		}
	}
	members, err := cluster.NewRoster(contacts)
	require.NoError(t, err)
	ask := func(sites ...cluster.Site) (unreachable []string, took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			f := &Fleet{Self: "here/1", Roster: members, Hail: func(ctx context.Context, site cluster.Site) (cluster.Node, error) {
				if site == "down" {
					return "", clock.Sleep(ctx, time.Hour)
				}
				if site == "distant" && time.Since(began) < 2*time.Second {
					<-ctx.Done()
					return "", roster.ErrNotDue
				}
				return cluster.Node(site + "/2"), clock.Sleep(ctx, 20*time.Millisecond)
			}}
			ctx := context.WithValue(t.Context(), answerersKey{}, new(answerers))
			_, unreachable = Collect(ctx, sites, UnlessDown(f, func(ctx context.Context, site cluster.Site) ([]int, error) {
				if first, _ := answerersOf(ctx).Load(site); site == "quick" && first != cluster.Node("quick/2") {
					return nil, fmt.Errorf("%v would be asked first", first)
				}
				return nil, clock.Sleep(ctx, time.Millisecond+takes[site])
			}))
			took = time.Since(began)
		})
		return unreachable, took
	}
	unreachable, took := ask("here", "quick", "down")
	require.Equal(t, []string{"down"}, unreachable)
	require.Less(t, took, time.Second)

	unreachable, took = ask("a", "b", "c", "d", "e", "f", "g", "h", "down")
	require.Equal(t, []string{"down"}, unreachable)
	require.Less(t, took, time.Second/2, "a large cluster's answer needs the rest of the second")

	unreachable, _ = ask("quick", "slow", "distant", "down")
	require.Equal(t, []string{"down"}, unreachable)

	_, took = ask("here", "down")
	require.Equal(t, AnswerWithin, took, "this node may be the one that is cut off")
}
