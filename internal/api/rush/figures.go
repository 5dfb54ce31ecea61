package rush

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func figures(moves []*apiv1.Move) *apiv1.MoveFigures {
	f := new(apiv1.MoveFigures)
	var waits, freezes []time.Duration
	var sending time.Duration
	queued, held := causes{}, causes{}
	for _, m := range moves {
		if countGuess(f, m); m.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED {
			f.BytesSaved += m.GetBytesSaved()
		}
		switch m.GetPunctuality() {
		case apiv1.Punctuality_PUNCTUALITY_ON_TIME:
			f.OnTime++
		case apiv1.Punctuality_PUNCTUALITY_LATE:
			f.Late++
		default:
			if m.GetKind() == apiv1.MoveKind_MOVE_KIND_UNSPECIFIED {
				f.Uncounted++
			}
			continue
		}
		switch {
		case m.GetEnded() == nil:
			f.Overdue++
		case turnedDown(m):
			f.RefusedOrFailed++
		case m.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED:
			waits = append(waits, m.GetTook().AsDuration())
		}
		if m.GetFreeze() != nil {
			freezes = append(freezes, m.GetFreeze().AsDuration())
		}
		spent := m.GetTimeSpent()
		queued[spent.GetQueuedAt()] += spent.GetQueued().AsDuration()
		held[spent.GetHeldBy()] += spent.GetHeld().AsDuration()
		sending += spent.GetSending().AsDuration()
		f.BytesSent += m.GetBytesSent()
	}
	if counted := f.GetOnTime() + f.GetLate(); counted > 0 {
		f.OnTimePercent = new(100 * float64(f.GetOnTime()) / float64(counted))
	}
	if sending+queued.total().AsDuration()+held.total().AsDuration() > 0 {
		f.TimeSpent = &apiv1.TimeSpent{Queued: queued.total(), Sending: durationpb.New(sending), Held: held.total(), QueuedAt: queued.chief(), HeldBy: held.chief()}
	}
	f.Wait, f.Freeze = spread(waits), spread(freezes)
	return f
}

func countGuess(f *apiv1.MoveFigures, m *apiv1.Move) {
	switch kind, arrived := m.GetKind(), m.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED; {
	case kind == apiv1.MoveKind_MOVE_KIND_AHEAD && arrived:
		f.MovedAhead++
	case kind == apiv1.MoveKind_MOVE_KIND_FOUND:
		f.Found++
	case kind == apiv1.MoveKind_MOVE_KIND_CORRECTION, kind == apiv1.MoveKind_MOVE_KIND_RETREAT && arrived:
		f.WrongGuesses++
	}
}

// causes is the time that each cause has cost. The empty one stands for all that are unknown.
type causes map[string]time.Duration

func (c causes) total() *durationpb.Duration {
	var sum time.Duration
	for _, d := range c {
		sum += d
	}
	return durationpb.New(sum)
}

func (c causes) chief() (chief string) {
	var most time.Duration
	for cause, d := range c {
		if cause != "" && (d > most || d == most && cause < chief) {
			chief, most = cause, d
		}
	}
	return chief
}

// spread takes percentiles by nearest rank, so each is a length that some move had.
func spread(lengths []time.Duration) *apiv1.Spread {
	if len(lengths) == 0 {
		return nil
	}
	slices.Sort(lengths)
	percentile := func(p int) *durationpb.Duration { return durationpb.New(lengths[(len(lengths)*p+99)/100-1]) }
	return &apiv1.Spread{Median: percentile(50), P95: percentile(95), Max: percentile(100)}
}
