package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAPauseBeatsAResumeThatHadNotSeenItWhateverTheClocksSay(t *testing.T) {
	for _, ahead := range []time.Duration{-time.Minute, time.Minute} {
		pause, resume := Pause{On: true, Issued: noon}.Knowing(nil), Pause{Issued: noon.Add(ahead)}.Knowing(nil)
		for _, orders := range [][]Pause{{pause, resume}, {resume, pause}} {
			f := newFixture(t, 3).upgraded()
			for _, p := range orders {
				_ = f.give(p.PassedOn("a"))
				f.do(SetPause{Pause: p, Sites: []cluster.Site{"b"}})
			}
			require.True(t, f.Pause.On && f.OwedPauses["b"].On)

			require.NoError(t, f.give(Pause{Issued: f.AfterPauses(noon)}.Knowing(f.KnownPauses()).PassedOn("a")))
			require.False(t, f.Pause.On, "a resume that has seen it ends it")
			require.ErrorIs(t, f.give(pause.PassedOn("a")), ErrOvertaken)
		}
	}
}

func TestAnOldPauseIsNotObeyedAgain(t *testing.T) {
	require.False(t, Pause{On: true, Issued: noon}.Knowing(nil).Outranks(Pause{Issued: noon.Add(stalePause)}.Knowing(nil)))
}

func TestAHeldPauseThatHadNotReachedTheSiteIsRefusedToItsGiver(t *testing.T) {
	f := newFixture(t, 3).upgraded()
	resume, held := pauseAt(6, false), pauseAt(5, true)
	resume.Pause, held.Pause = resume.Pause.Knowing(nil), held.Pause.Knowing(nil)
	require.NoError(t, f.give(f.lookAtSite(resume, 6)))
	require.ErrorIs(t, f.give(Order{Command: held, Event: held.Pause.Event(), Seen: &Seen{At: held.Pause.Issued}}), ErrOvertaken)
}
