package loop

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// occupy keeps the loop busy until free is called, which returns once all that waited has run.
func occupy(r *Real) (free func()) {
	release := make(chan struct{})
	r.Post(func() { <-release })
	return func() {
		close(release)
		synctest.Wait()
	}
}

func TestHigherPrioritiesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReal()
		free := occupy(r)
		var ran []string
		note := func(name string) func() { return func() { ran = append(ran, name) } }
		r.At(Low).Post(note("low"))
		go r.Do(note("first"))
		synctest.Wait()
		r.Post(note("second"))
		r.At(High).After(0, note("timer"))
		synctest.Wait()
		r.At(High).Go(func() {}, note("job"))
		synctest.Wait()
		free()
		require.Equal(t, []string{"timer", "job", "first", "second", "low"}, ran)
	})
}

func TestAFloodIsDroppedAndSparesOtherPriorities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReal()
		free := occupy(r)
		low, high := 0, 0
		for range 2 * maxPosted {
			r.At(Low).Post(func() { low++ })
		}
		r.At(High).Post(func() { high++ })
		free()
		require.Equal(t, maxPosted, low)
		require.Equal(t, 1, high)
	})
}

func TestStopReleasesThoseWhoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewReal()
		free := occupy(r)
		var err error
		go func() { err = r.At(Low).Wait(t.Context(), func(done func(error)) { done(nil) }) }()
		go r.Stop()
		synctest.Wait()
		free()
		require.ErrorIs(t, err, ErrStopped)
	})
}

func TestCallbacksRunOneAtATime(t *testing.T) {
	const callers, calls = 12, 300
	r, count := NewReal(), 0
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			at := r.At(Priority(i) % priorities)
			for range calls {
				at.Post(func() { count++ })
				at.Do(func() { count++ })
			}
		})
	}
	all.Wait()
	r.Do(func() { require.Equal(t, 2*callers*calls, count) })
}

func TestAnOfferRunsAtOnceOnAnIdleLoopAndDoesNotWaitForABusyOne(t *testing.T) {
	r, release, ran := NewReal(), make(chan struct{}), 0
	r.Offer(func() { ran++ })
	require.Equal(t, 1, ran)
	r.Post(func() { <-release })
	r.Offer(func() { ran++ })
	close(release)
	r.Stop()
	require.Equal(t, 2, ran)
}
