package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

// play runs stages on cores that are all stolen or all idle, and returns the output before the ending, and the ending.
func play(ctx context.Context, t *testing.T, stolen bool, stages ...stage) (before, ending string, err error) {
	var out strings.Builder
	r := &runner{workshop: workshop{dir: t.TempDir(), kept: t.TempDir()}, out: &out, queue: turn.NewQueue(2, 0), began: time.Now()}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching.Go(func() {
		assert.NoError(t, r.queue.Run(ctx, func() (turn.Reading, error) {
			if seconds := time.Since(r.began).Seconds(); stolen {
				return turn.Reading{At: time.Now(), Stolen: 2 * seconds}, nil
			}
			return turn.Reading{At: time.Now()}, nil
		}, time.Sleep))
	})
	r.run(ctx, stages)
	before = out.String()
	err = r.end()
	return before, strings.TrimPrefix(out.String(), before), err
}

func only(jobs ...job) stage { return stage{name: "only", lanes: []lane{jobs}} }

// The sample's tests run in this binary, so they print just what real ones do.
const sampleVariable = "DRIFTDESK_TEST_SAMPLE"

func sample(t *testing.T, does string) job {
	self, err := os.Executable()
	require.NoError(t, err)
	w := workshop{dir: t.TempDir()}
	require.NoError(t, os.Symlink(self, w.binary(plain, "./testdata")))
	j := w.linked("sample", plain, "./testdata", func(command ...string) []string {
		return append([]string{"env", sampleVariable + "=" + does}, command...)
	}, "-test.run", "^TestChild$")
	j.dir = ""
	return j
}

func TestChild(t *testing.T) {
	does := os.Getenv(sampleVariable)
	if does == "" {
		t.Skip("it is another test's child")
	}
	for what := range strings.FieldsSeq(does) {
		t.Run(what, func(t *testing.T) {
			t.Log("chatter")
			switch what {
			case "asserts":
				assert.Equal(t, "wanted\n", "got\n", "the freeze was long")
				t.Log("more chatter")
			case "complains":
				t.Error("a plain complaint")
			case "skips":
				t.Skip("too slow")
			case "panics":
				go panic("out of range")
				select {}
			case "exits":
				os.Exit(3)
			case "queues":
				_, err := turn.Ask(os.Getenv(turn.SocketVariable), t.Name())
				require.NoError(t, err)
			}
		})
	}
}

func TestTheEndingHasEachFailuresOwnReason(t *testing.T) {
	for does, c := range map[string]struct{ want, not []string }{
		"passes asserts complains": {
			want: []string{"TestChild/asserts\nError Trace: ci/runner_test.go", `actual : "got\n"`, "the freeze was long", "a plain complaint", "the host stole", "== 2 failed"},
			not:  []string{"more chatter", "Diff", "passes"},
		},
		"passes skips":  {want: []string{"TestChild/skips\nit skipped itself", "too slow", "== 1 failed"}},
		"passes panics": {want: []string{"TestChild/panics\npanic: out of range"}},
		"passes exits":  {want: []string{"exit status 3", "TestChild/exits"}, not: []string{"passes"}},
		"":              {want: []string{"it ran no test"}},
	} {
		t.Run(does, func(t *testing.T) {
			t.Parallel()
			_, ending, err := play(t.Context(), t, false, only(sample(t, does)))
			require.ErrorIs(t, err, errFailed)
			for _, text := range c.want {
				assert.Contains(t, ending, text)
			}
			for _, text := range c.not {
				assert.NotContains(t, ending, text)
			}
		})
	}
}

func TestTestsTakeTurnsAndTheEndingTellsOfAStarvedHost(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			j := sample(t, "queues")
			j.each = aCluster
			before, ending, err := play(t.Context(), t, stolen, only(j))
			require.NoError(t, err, ending)
			assert.Contains(t, before, "PASS testdata.TestChild/queues")
			assert.NotContains(t, before, "chatter")
			assert.Equal(t, stolen, strings.Contains(ending, "THE HOST WAS STARVED"), ending)
		})
	}
}

func TestOnlyAFailedBuildEndsTheRun(t *testing.T) {
	broken, after := command("sh", "-c", "echo main.go:1: unused; exit 1"), only(command("echo", "later", "stage"))
	for _, needed := range []bool{false, true} {
		first := only(broken, command("no-such-program"))
		first.needed = needed
		before, ending, err := play(t.Context(), t, false, first, after)
		require.ErrorIs(t, err, errFailed)
		assert.Contains(t, ending, "exit status 1\nmain.go:1: unused")
		assert.Equal(t, !needed, strings.Contains(ending, "executable file not found"))
		assert.Equal(t, !needed, strings.Contains(before, "\nlater stage\n"))
	}
}

func TestARunThatIsBrokenOffFails(t *testing.T) {
	ctx, cancel := context.WithTimeoutCause(t.Context(), 100*time.Millisecond, errors.New("too long"))
	defer cancel()
	_, ending, err := play(ctx, t, false, only(command("sh", "-c", "sleep 1000 | cat")))
	require.ErrorIs(t, err, errFailed)
	require.Contains(t, ending, "too long")

	_, _, err = play(ctx, t, false, stage{name: "empty"}, only(command("true")))
	require.ErrorIs(t, err, errFailed, "stages were left out")
}

func TestTheEndingIsShortAndKeepsTheAuditsReasonWhole(t *testing.T) {
	var out strings.Builder
	r := &runner{workshop: workshop{kept: t.TempDir()}, out: &out, queue: turn.NewQueue(1, 0)}
	require.NoError(t, os.MkdirAll(filepath.Join(r.kept, "_artifacts/tools/audit/TestA"), 0o700))
	record := strings.Repeat("a line of the record\n", 100)
	r.failures = []failure{{job: audit, reason: record}}
	for range 500 {
		r.failures = append(r.failures, failure{job: "clusters", test: "TestB", reason: strings.Repeat("x", 5000)})
	}
	require.ErrorIs(t, r.end(), errFailed)
	require.Less(t, out.Len(), 2*endingBytes)
	require.Contains(t, out.String()[out.Len()-5000:], record)
	require.Contains(t, out.String(), r.kept)
	require.Contains(t, out.String(), "501 failed")
}
