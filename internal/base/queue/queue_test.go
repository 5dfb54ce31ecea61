package queue

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const job = time.Second

// turns has requests come a moment apart, each for a job, and returns for how many jobs each waited.
func turns(t *testing.T, q *Queue, requests ...Request) []int {
	var all sync.WaitGroup
	began, waited := time.Now(), make([]int, len(requests))
	for i, r := range requests {
		all.Go(func() {
			leave, err := q.Enter(t.Context(), r)
			assert.NoError(t, err)
			waited[i] = int(time.Since(began) / job)
			time.Sleep(job)
			leave()
			leave()
		})
		time.Sleep(time.Millisecond)
	}
	all.Wait()
	require.True(t, q.line.Idle())
	return waited
}

func TestWhoGoesWhen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		awaited, bulk := Request{}, Request{Class: Bulk}
		require.Equal(t, []int{0, 3, 1, 4, 2}, turns(t, New(1, 0), bulk, bulk, awaited, bulk, awaited), "by class, and then in order")
		require.Equal(t, []int{0, 2, 0, 1}, turns(t, New(1, 1), bulk, bulk, awaited, awaited), "only awaited work has the reserve")
		require.Equal(t, []int{0, 2, 0, 1, 3}, turns(t, NewShared(1, 0, 1), awaited, awaited, bulk, bulk, awaited), "bulk work always has its least")
		require.Equal(t, []int{0, 1, 2}, turns(t, New(2, 0), awaited, Request{Size: 2}, awaited), "a small one does not pass")
		require.Equal(t, []int{0, 1, 2}, turns(t, New(2, 0), awaited, Request{Size: 3}, awaited), "one that is too large goes alone")
		require.Equal(t, []int{0, 0}, turns(t, New(1, 0), Request{Stay: job / 2}, awaited), "one that is stuck gives its place up")
		require.Equal(t, []int{0, 1}, turns(t, New(1, 0), Request{Stay: job / 2, Longer: func(time.Duration) bool { return true }}, awaited))
	})
}

func TestOneWhoGivesUpMakesWayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(2, 0)
		leave, ok := q.Try(Request{})
		require.True(t, ok)
		defer leave()
		ctx, cancel := context.WithTimeout(t.Context(), job*3/2)
		defer cancel()
		go func() {
			_, err := q.Enter(ctx, Request{Size: 2})
			assert.ErrorIs(t, err, context.DeadlineExceeded)
		}()
		synctest.Wait()
		began := time.Now()
		_, err := q.Enter(t.Context(), Request{})
		require.NoError(t, err)
		require.Equal(t, job*3/2, time.Since(began))
	})
}

func TestNoPlaceIsLostOrGivenTwice(t *testing.T) {
	const places, reserved = 3, 2
	q := New(places, reserved)
	var all sync.WaitGroup
	var inside atomic.Int64
	for range 200 {
		all.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if rand.N(2) == 0 {
				all.Go(cancel)
			}
			r := Request{Class: rand.N(Bulk + 1), Size: 1 + rand.N[int64](places)}
			if leave, err := q.Enter(ctx, r); err == nil {
				assert.LessOrEqual(t, inside.Add(r.Size), int64(places+reserved))
				runtime.Gosched()
				inside.Add(-r.Size)
				leave()
			}
		})
	}
	all.Wait()
	require.True(t, q.line.Idle())
}
