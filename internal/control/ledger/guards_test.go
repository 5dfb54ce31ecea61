package ledger

import (
	"flag"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "rewrite the manual's table of late orders")

// spelt has each order by the words of its command.
var spelt = []struct {
	words  string
	orders []DesktopOrder
}{
	{"`delete`", []DesktopOrder{Trash{}, Delete{}}}, {"`restore`", []DesktopOrder{Undelete{}}}, {"`erase`", []DesktopOrder{Erase{}}},
	{"`start`", []DesktopOrder{SetPower{On: true}}}, {"a user's `start`", []DesktopOrder{Wake{}, Rouse{}}}, {"`stop`", []DesktopOrder{SetPower{}}},
	{"`restart`", []DesktopOrder{PowerCycle{}}}, {"`sleep`", []DesktopOrder{Sleep{}}}, {"a user's needless `start`", []DesktopOrder{MarkAwake{}}},
	{"`stay-awake`", []DesktopOrder{StayAwake{For: time.Hour}}}, {"`stay-awake --cancel`", []DesktopOrder{StayAwake{}}},
	{"`assign`", []DesktopOrder{SetUser{}}}, {"`set`", []DesktopOrder{SetHardware{}}}, {"`set --sleep-after`", []DesktopOrder{SetSleepAfter{}}},
	{"`pin`, `unpin`", []DesktopOrder{SetPin{}}}, {"a commute", []DesktopOrder{SetCommute{}}}, {"`booking`", []DesktopOrder{Book{}}},
	{"`expect-reboot`", []DesktopOrder{ExpectReboot{}}}, {"`choose`", []DesktopOrder{Choose{}}},
	{"`move`", []DesktopOrder{RequestMove{}}}, {"`move cancel`", []DesktopOrder{EndMove{}}}, {"`prepare`", []DesktopOrder{Prepare{}}}, {"`token issue`", []DesktopOrder{AddToken{}}},
	{"`snapshot rollback`", []DesktopOrder{RollBack{}}}, {"`snapshot take`", []DesktopOrder{MarkTake{}}}, {"`snapshot delete`", []DesktopOrder{MarkDiscard{}}},
}

var shorter = strings.NewReplacer("`start`, a user's `start`, `stop`, `restart`, `sleep`", "An order of power", "`stay-awake`, `stay-awake --cancel`", "`stay-awake`")

// lateOrders leaves out the deletion, on which all depend, and has one row for the orders that the same ones refuse.
func lateOrders() string {
	var refusals []string
	late := map[string][]string{}
	for _, first := range spelt {
		var refusing, harmless []string
		for _, second := range spelt {
			switch changes := second.orders[0].guard().changes; {
			case changes == aspectDeletion:
			case changes != unmarked && slices.Contains(first.orders[0].guard().dependsOn, changes):
				refusing = append(refusing, second.words)
			default:
				harmless = append(harmless, second.words)
			}
		}
		text := shorter.Replace(strings.Join(refusing, ", "))
		if len(harmless) < len(refusing)/2 {
			text = "Any but " + strings.Join(harmless, ", ")
		}
		if late[text] = append(late[text], first.words); len(late[text]) == 1 {
			refusals = append(refusals, text)
		}
	}
	table := "| The late order | Is also refused after |\n|---|---|\n"
	for _, text := range refusals {
		table += fmt.Sprintf("| %s | %s |\n", strings.Join(late[text], ", "), text)
	}
	return table
}

func TestTheManualSaysWhichOrderRefusesWhich(t *testing.T) {
	var listed []reflect.Type
	for _, s := range spelt {
		for _, o := range s.orders {
			listed = append(listed, reflect.TypeOf(o))
			assert.Equal(t, s.orders[0].guard(), o.guard(), s.words)
			assert.Contains(t, o.guard().dependsOn, aspectDeletion, s.words)
		}
	}
	for kind := range 256 {
		c, _ := commands.Decode([]byte{byte(kind), 0xa0}) // with no fields
		if _, ok := c.(DesktopOrder); ok {
			assert.Contains(t, listed, reflect.TypeOf(c), "give %T its words", c)
		}
	}
	const file = "../../../docs/cli.md"
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	want := regexp.MustCompile(`(?m)^\| The late order .*\n(\|.*\n)*`).ReplaceAllLiteral(text, []byte(lateOrders()))
	if *update {
		require.NoError(t, os.WriteFile(file, want, 0o600))
	} else {
		require.Contains(t, string(text), lateOrders(), "run 'go generate ./internal/control/ledger'")
	}
}

func TestAnOrderOnSnapshotsCallsOffWhatWouldUndoIt(t *testing.T) {
	take, again, discard := MarkTake{Snapshot: "1"}, MarkTake{Snapshot: "2"}, MarkDiscard{Snapshot: "2"}
	for _, c := range []struct {
		late      Command
		meanwhile []Command
		refused   bool
	}{
		{take, []Command{again, discard}, true},
		{take, []Command{again}, false},
		{Delete{Name: "ann"}, []Command{take}, true},
		{Sleep{Name: "ann"}, []Command{MarkAwake{}}, true},
		{SetPower{Name: "ann"}, []Command{MarkAwake{}, take, discard}, false},
	} {
		f := annsFixture(t).upgraded()
		late, events := f.look(c.late), f.Events.Last
		for _, other := range c.meanwhile {
			require.NoError(t, f.give(f.look(other)))
		}
		require.Equal(t, events, f.Events.Last)
		if err := f.give(late); c.refused {
			require.ErrorIs(t, err, ErrOvertaken, "%+v", c)
		} else {
			require.NoError(t, err, "%+v", c)
		}
	}
}

func TestASnapshotsNameIsInDoubtOnceOneHasGoneAndOneHasCome(t *testing.T) {
	f := annsFixture(t).upgraded()
	seen := f.look(Barrier{}).Seen
	require.NoError(t, f.give(f.look(MarkDiscard{Snapshot: "1"})))
	require.NoError(t, f.ann().ErrIfSnapshotReplaced(seen))
	require.NoError(t, f.give(f.look(MarkTake{Snapshot: "2"})))
	require.ErrorIs(t, f.ann().ErrIfSnapshotReplaced(seen), ErrOvertaken)
	require.NoError(t, f.ann().ErrIfSnapshotReplaced(f.look(Barrier{}).Seen))
}

func TestALedgerInVersion6KeepsNoNewMark(t *testing.T) {
	f := annsFixture(t)
	f.Version = Version6
	for _, c := range []Command{Book{Name: "ann"}, StayAwake{Name: "ann"}, Rouse{Name: "ann"}, SetSleepAfter{Name: "ann"}, ExpectReboot{Name: "ann"}} {
		before := f.ann().Revision()
		require.NoError(t, f.give(f.look(c)))
		require.Equal(t, before, f.ann().Revision(), "%T", c)
	}
}

func TestALateWordOnARestoreDoesNotReplaceALaterOne(t *testing.T) {
	f := annsFixture(t).upgraded()
	word := func(restored bool) Order {
		f.do(Barrier{})
		return Order{Command: Confirm{Restored: restored}, Event: Event{Detail: fmt.Sprint(restored)}, Seen: &Seen{f.Index, noon}}
	}
	late := word(false)
	require.NoError(t, f.give(word(true)))
	require.ErrorIs(t, f.give(late), ErrOvertaken)
}
