package calendar

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const fixedMonday = "attend_percent = [100, 0, 0, 0, 0, 0, 0]\narrive = '8h'\nleave = '17h'\njitter = '0s'\n"

func TestAJourneyEndsUseAtHomeAndPutsOffTheEvening(t *testing.T) {
	timeline := draw(t, text(1, "length = '24h'", fixedMonday+"early_percent = 100\ntravel = '75m'"))
	require.Equal(t, []string{
		"6h30m0s sit staff-1 north-1", "6h45m0s rest staff-1 north-1",
		"8h0m0s arrive staff-1 town", "17h0m0s rest staff-1 town", "18h15m0s return staff-1 north-1",
	}, timeline.lines(of("staff-1")))

	timeline = draw(t, text(1, "length = '24h'", fixedMonday+"evening_percent = 100\ntravel = '5h'"))
	require.Equal(t, []string{"22h0m0s return staff-1 north-1", "22h0m0s sit staff-1 north-1", "23h0m0s rest staff-1 north-1"}, timeline.lines(of("staff-1"))[2:])
}

func TestBreaksLieInsideAShiftAndAsManyAsFitAreTaken(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		breaks, length := rapid.IntRange(0, 24).Draw(t, "breaks"), time.Duration(rapid.IntRange(1, 720).Draw(t, "length"))*time.Minute
		habit := fmt.Sprintf("%sbreaks = %d\nbreak_length = '%v'", fixedMonday, breaks, length)
		timeline := draw(t, fmt.Sprintf("seed = %d\n%s", rapid.Uint32().Draw(t, "seed"), text(1, "length = '24h'", habit)))
		var steps []Step
		for _, s := range timeline.Steps {
			if s.Person.Name == "staff-1" {
				steps = append(steps, s)
			}
		}
		taken := min(breaks, int((9*time.Hour-1)/length))
		require.Len(t, steps, 3+2*taken)
		for i := range taken {
			rest, sit := steps[1+2*i], steps[2+2*i]
			require.Equal(t, []any{Rest, Sit, length, steps[0].Site}, []any{rest.Action, sit.Action, sit.At - rest.At, sit.Site})
		}
		require.Equal(t, []time.Duration{8 * time.Hour, 17 * time.Hour}, []time.Duration{steps[0].At, steps[len(steps)-1].At})
	})
}

func TestNobodyIsInTwoPlacesOrTravelsInNoTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		travel := time.Duration(rapid.IntRange(0, 720).Draw(t, "travel")) * time.Minute
		timeline := draw(t, fmt.Sprintf("seed = %d\n", rapid.Uint32().Draw(t, "seed"))+text(3, "begins = 'Tue 12:00'\nlength = '120h'", fmt.Sprintf(
			"travel = '%v'\nbreaks = 3\nleave = ['10h', '30h']\njitter = '6h'\nearly_percent = 50\nevening_percent = 50\nfirst_visit_percent = 50", travel)))
		last := map[*Person]Step{}
		for _, s := range timeline.steps(Arrive, Sit, Rest, Return) {
			if before, seen := last[s.Person]; seen {
				seated := before.Action == Arrive || before.Action == Sit
				require.Equal(t, seated, s.Action == Rest, "%+v after %+v", s, before)
				if s.Site != before.Site && before.Action == Rest {
					require.GreaterOrEqual(t, s.At-before.At, travel)
				}
			}
			last[s.Person] = s
		}
	})
}
