package turn

import (
	"context"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	cores    = 32
	patience = 30 * time.Minute
)

// A machine is a queue whose cores do what the test says.
type machine struct {
	*Queue
	t *testing.T

	mu      sync.Mutex
	use     Use
	gives   float64       // the cores that the host has for the queue's own work
	worked  time.Duration // by the queue
	last    Reading
	started []string
}

func onMachine(t *testing.T, test func(*machine)) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{Queue: NewQueue(cores, patience), t: t, use: Use{Idle: cores}, gives: cores, last: Reading{At: time.Now()}}
		go func() { assert.NoError(t, m.Run(t.Context(), m.read, m.work)) }()
		test(m)
	})
}

func (m *machine) read() (Reading, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, seconds := m.last, time.Since(m.last.At).Seconds()
	m.last = Reading{time.Now(), r.Busy + m.use.Busy*seconds, r.Idle + m.use.Idle*seconds, r.Stolen + m.use.Stolen*seconds}
	return m.last, nil
}

func (m *machine) work(length time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	asked := trialShare * cores * length.Seconds()
	given := min(asked, m.gives*length.Seconds())
	if m.use.Idle == cores { // otherwise the test has said what the cores do
		m.last.Busy, m.last.Stolen, m.last.Idle = m.last.Busy+given, m.last.Stolen+asked-given, m.last.Idle-asked
	}
	m.worked += length
}

func (m *machine) hostGives(cores float64) (worked time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gives = cores
	return m.worked
}

func (m *machine) load(busy, stolen float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.use = Use{busy, cores - busy - stolen, stolen}
}

// ask queues a test that takes as long as it says.
func (m *machine) ask(name string, cores float64, length time.Duration) {
	go func() {
		end, err := m.Take(m.t.Context(), Need{cores, length})
		if err != nil {
			return
		}
		m.mu.Lock()
		m.started = append(m.started, name)
		m.mu.Unlock()
		time.AfterFunc(length, end)
	}()
	synctest.Wait()
}

// after returns the tests that have started once that much more time has passed.
func (m *machine) after(length time.Duration) []string {
	time.Sleep(length)
	synctest.Wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.started)
}

func TestTheLongestGoFirstAndNoCoreIsPromisedTwice(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.ask("short", 1, time.Second)
		m.ask("wide", 20, time.Minute)
		m.ask("long", 20, 2*time.Minute)
		m.ask("too wide", 100, 30*time.Second)
		require.Equal(t, []string{"long"}, m.after(2*time.Minute), "a short test would fit, but must not overtake")
		require.Equal(t, []string{"long", "wide"}, m.after(time.Minute))
		require.Equal(t, []string{"long", "wide", "too wide"}, m.after(30*time.Second))
		require.Len(t, m.after(5*time.Second), 4)
		require.Zero(t, m.Waits(), "waiting for other tests costs no patience")
	})
}

func TestTestsStartOneAtATime(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.after(time.Minute + step/2)
		for range 10 {
			m.ask("test", 1, time.Hour)
		}
		require.Len(t, m.after(3*step), 3)
	})
}

func TestATestIsAdmittedOnlyWhileIdleCoresAreDelivered(t *testing.T) {
	for name, c := range map[string]struct {
		busy, stolen     float64
		crowded, starved bool
	}{
		"half idle":                        {busy: 15, stolen: 0.9},
		"the cost of waking an idle core":  {busy: 0.2, stolen: 0.2},
		"over half busy":                   {busy: 17, crowded: true},
		"stolen time is not idle":          {busy: 15, stolen: 2, crowded: true},
		"idle cores that the host has not": {busy: 6, stolen: 4, starved: true},
	} {
		t.Run(name, func(t *testing.T) {
			onMachine(t, func(m *machine) {
				m.load(c.busy, c.stolen)
				m.ask("test", 1, time.Second)
				require.Equal(t, c.crowded || c.starved, len(m.after(time.Minute)) == 0)
				waits := m.Waits()
				require.Equal(t, []bool{c.crowded, c.starved}, []bool{waits.Crowded > 0, waits.Starved > 0})
				m.load(0, 0)
				if c.starved {
					require.Empty(t, m.after(longestTrial))
				}
				require.Len(t, m.after(theftMemory+step), 1)
				require.False(t, m.Waits().GaveUp)
			})
		})
	}
}

func TestAHostThatStoleIsNotTrustedForBeingIdle(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.ask("caught", 1, time.Minute)
		m.after(10 * time.Second)
		m.load(6, 17)
		m.after(10 * time.Second)
		m.load(0, 0)
		m.ask("next", 1, time.Second)
		require.Len(t, m.after(30*time.Second), 1)
		require.Zero(t, m.hostGives(6), "the queue's own work would slow the test")

		require.Len(t, m.after(10*time.Minute), 1)
		m.hostGives(cores)
		require.Len(t, m.after(longestTrial), 1)
		require.Len(t, m.after(theftMemory), 2)
		worked := m.hostGives(cores)
		m.after(time.Hour)
		require.Equal(t, worked, m.hostGives(cores))
	})
}

func TestABriefTheftCostsLittle(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.load(8, 0)
		m.after(time.Minute)
		m.load(8, 12)
		m.after(time.Second)
		m.load(8, 0)
		m.ask("test", 1, time.Second)
		require.Empty(t, m.after(theftMemory))
		require.Len(t, m.after(3*theftMemory), 1)
	})
}

func TestAllWaitsTogetherAreBoundedAndThenTestsRunAnyway(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.load(6, 4)
		m.ask("first", 1, time.Second)
		require.Empty(t, m.after(20*time.Minute-longestTrial))
		m.load(0, 0)
		require.Len(t, m.after(time.Hour), 1)

		m.load(30, 0)
		m.after(time.Minute)
		m.ask("second", 20, time.Hour)
		m.ask("third", 20, time.Second)
		require.Len(t, m.after(9*time.Minute), 1)
		require.False(t, m.Waits().GaveUp)
		require.Len(t, m.after(2*time.Minute), 2, "cores are still promised only once")
		waits := m.Waits()
		require.True(t, waits.GaveUp)
		require.InDelta(t, patience, waits.Crowded+waits.Starved, float64(step))
	})
}

func TestTheWeatherIsThatOfTheTimeAskedFor(t *testing.T) {
	onMachine(t, func(m *machine) {
		m.load(30, 2)
		m.after(time.Minute + step/2)
		m.load(10, 0)
		m.after(time.Second)
		from := time.Now()
		m.after(98 * time.Second)
		m.load(10, 20)
		m.after(2 * time.Second)
		w := m.Weather(from, time.Now())
		assert.InDeltaSlice(t, []float64{10, 0.4, 10, 20}, []float64{w.Busy, w.Stolen, w.MostBusy, w.MostStolen}, 0.01)
		assert.Zero(t, w.Stall)
	})
	assert.Equal(t, time.Second, weatherOf([]Reading{{}, {At: time.Time{}.Add(time.Second + step)}}).Stall)
}

func TestOnlyTheCoresThatMayBeUsedCount(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(1)
	allowed.Set(2)
	stat := procfs.Stat{CPU: map[int64]procfs.CPUStat{0: {User: 100, Steal: 100}, 1: {User: 1, System: 2, Idle: 4}, 2: {Iowait: 8, Steal: 16}, 3: {Idle: 100}}}
	require.Equal(t, Reading{Busy: 3, Idle: 12, Stolen: 16}, sum(stat, &allowed, time.Time{}))

	r, err := Read()
	require.NoError(t, err)
	require.Positive(t, (r.Busy+r.Idle)/float64(runtime.NumCPU()))
}

func TestATurnOverTheSocketLastsUntilItsHolderHangsUp(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	events := make(chan string, 10)
	var serving sync.WaitGroup
	serving.Go(func() {
		Serve(listener, func(ctx context.Context, name string) (func(), error) {
			events <- name
			switch name {
			case "refused":
				return nil, context.Canceled
			case "impatient":
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return func() { events <- "ended" }, nil
		})
	})

	held, err := Ask(socket, "TestA/b")
	require.NoError(t, err)
	require.Equal(t, "TestA/b", <-events)
	_, err = Ask(socket, "refused")
	require.ErrorContains(t, err, "wait for a turn")
	require.Equal(t, "refused", <-events)
	require.NoError(t, held.Close())
	require.Equal(t, "ended", <-events)

	conn, err := net.Dial("unix", socket)
	require.NoError(t, err)
	_, err = conn.Write([]byte("impatient\n"))
	require.NoError(t, err)
	require.Equal(t, "impatient", <-events)
	conn.Close()
	listener.Close()
	serving.Wait()
}
