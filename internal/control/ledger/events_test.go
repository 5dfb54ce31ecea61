package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func (f fixture) order(by Actor, c Command) error {
	b := f.batch("a/1", c)
	b.Orders = map[int]Event{0: {By: by, Action: ActionRequest, Subject: "ann"}}
	return f.commit(b)[0]
}

// told returns the events after the given one, as "BY ACTION".
func (f fixture) told(after uint64) (lines []string) {
	for e := range f.Events.Backward {
		if e.Seq > after {
			lines = append(lines, strings.TrimSpace(e.By.Name+" "+e.Action))
		}
	}
	slices.Reverse(lines)
	return lines
}

func TestEventsSayWhoAskedAndWhatCameOfIt(t *testing.T) {
	f := newFixture(t, 3)
	f.create("ann")
	start := f.Events.Last
	_, token := pki.NewUserToken(time.Now().Add(time.Hour))
	f.do(SetUser{Name: "ann", User: "ann", Tokens: []Token{{ID: token}}})
	require.NoError(t, f.order(Actor{"ann", true}, RequestMove{Name: "ann", ID: "1", To: "b", Token: token}))
	require.NoError(t, f.order(Actor{Name: "ada"}, RequestMove{Name: "ann", ID: "2", To: "a"}))
	require.ErrorIs(t, f.order(Actor{Name: "eve"}, RequestMove{Name: "bob", ID: "3", To: "b"}), ErrNotHere)
	require.NoError(t, f.order(Actor{Name: "max"}, RequestMove{Name: "ann", ID: "4", To: "b"}))
	f.do(EndMove{Name: "ann", ID: "4", Outcome: Failed})
	f.do(RecordStall{Name: "ann", Length: time.Second})
	f.judge("a/3", Down)
	f.judge("a/3", Down)
	require.Equal(t, []string{
		"ann move.request", "ada move.request", "ann move.superseded", "ada move.skipped", "max move.request", "max move.failed",
		"desktop.stalled", "node.down",
	}, f.told(start))
	require.Equal(t, start+8, f.Events.Last)
}

// crowd fills both lists of events.
func (f fixture) crowd(orders, others int) {
	t := &txn{State: f.State, by: f.Member("a/1")}
	for i := range orders + others {
		t.now = time.Unix(1_800_000_000+int64(i), int64(i*i%1e9))
		e := Event{By: Actor{fmt.Sprint("user-", i*7919%12000), i >= orders}, Action: ActionRequest, Move: fmt.Sprintf("%016x", uint64(i)*0x9e3779b97f4a7c15)}
		e.Subject, e.Detail, e.Freeze, e.Bytes = e.By.Name, "from inner-7 to a: now on a/1", time.Duration(i*i%3e8), int64(i*i*i%1e9)
		require.NoError(f.t, Order{Command: Barrier{}, Event: e}.apply(t))
	}
}

func TestEventsAreBoundedAndOutliveASnapshot(t *testing.T) {
	f := newFixture(t, 3)
	f.crowd(keptOrders+5, keptOthers+5)
	require.Len(t, f.Events.Orders, keptOrders, "users push out no operator's order")
	require.Len(t, f.Events.Others, keptOthers)

	want, encode := f.told(0), f.Snapshot()
	f.crowd(3, 3)
	restored := fixture{State: NewState("a")}
	require.NoError(t, restored.restore(encode()))
	require.Equal(t, want, restored.told(0))
}

func TestALongDetailIsCutBetweenCharacters(t *testing.T) {
	tx := &txn{State: NewState("a")}
	tx.note(Event{Detail: "x" + strings.Repeat("é", maxDetail)})
	require.Equal(t, "x"+strings.Repeat("é", maxDetail/2-1), tx.Events.Others[0].Detail)
}

func BenchmarkSnapshotOfAFullHistory(b *testing.B) {
	f := newFixture(b, 3)
	f.crowd(keptOrders, keptOthers)
	var data []byte
	for b.Loop() {
		data = f.Snapshot()()
	}
	b.ReportMetric(float64(len(data)), "bytes")
}

func TestAnOrderIsForOneDesktopOfItsName(t *testing.T) {
	f := newFixture(t, 3)
	first := f.create("ann").Spec.ID
	stop := func(id string) error {
		b := f.batch("a/1", SetPower{Name: "ann"})
		b.Orders, b.Desktops = map[int]Event{0: {Subject: "ann"}}, map[int]string{0: id}
		return f.commit(b)[0]
	}
	f.do(Delete{Name: "ann"})
	f.do(Create{Name: "ann", Spec: specOf("twin")})
	f.do(Grant{Name: "ann", ID: "twin0", Epoch: 9})
	next, history := f.Desktop("ann"), f.Events.Last
	require.ErrorIs(t, stop(first), ErrOvertaken)
	require.Same(t, next, f.Desktop("ann"))
	require.Equal(t, history, f.Events.Last)

	require.NoError(t, stop(next.Spec.ID))
	require.True(t, f.Desktop("ann").Stopped)
	require.NoError(t, stop(""), "as in an entry from before orders had IDs")
}

func TestACreationIsRecordedOnceAndOnlyIfItsNameIsGranted(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	before, create := f.Events.Last, Create{Name: "ann", Spec: specOf("ann")}
	require.NoError(t, f.order(Actor{Name: "bob"}, create))
	f.do(Grant{Name: "ann", ID: "ann0"})
	require.Empty(t, f.told(before))

	for _, step := range []func(){func() {}, func() { f.do(Grant{Name: "ann", ID: "ann0", Epoch: 1}) }, func() {}} {
		require.NoError(t, f.order(Actor{Name: "ada"}, create))
		step()
	}
	require.Equal(t, []string{"ada " + ActionRequest}, f.told(before))
}
