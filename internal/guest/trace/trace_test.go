package trace

import (
	"bytes"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func filled(b byte) []byte { return bytes.Repeat([]byte{b}, page.Size) }

var (
	memory = slices.Concat(filled(0), filled(9), filled(0))
	steps  = []Step{{100 * time.Millisecond, 2, filled(1)}, {100 * time.Millisecond, 0, filled(2)}, {time.Hour, 2, filled(0)}}
)

// sample writes a trace, and returns it with the bytes of its steps file.
func sample(t testing.TB, compress bool) (*Trace, []byte) {
	dir := t.TempDir()
	w, err := Create(dir, memory, compress)
	require.NoError(t, err)
	for _, s := range steps {
		require.NoError(t, w.Write(s))
	}
	require.NoError(t, w.Close())
	trace, err := Open(dir)
	require.NoError(t, err)
	file, err := os.ReadFile(trace.steps)
	require.NoError(t, err)
	return trace, file
}

func collect(seq iter.Seq2[Step, error]) ([]Step, error) {
	all := []Step{}
	for s, err := range seq {
		if err != nil {
			return all, err
		}
		all = append(all, Step{s.At, s.Page, bytes.Clone(s.Content)})
	}
	return all, nil
}

func TestRoundTrip(t *testing.T) {
	for _, compress := range []bool{false, true} {
		trace, _ := sample(t, compress)
		require.Equal(t, 3, trace.Pages())
		got, err := collect(trace.Memory())
		require.NoError(t, err)
		require.Equal(t, []Step{{0, 1, filled(9)}}, got)
		for skip := range len(steps) + 2 {
			got, err := collect(trace.Steps(skip))
			require.NoError(t, err)
			require.Equal(t, steps[min(skip, len(steps)):], got)
		}
	}
}

func TestRecordLayout(t *testing.T) {
	_, file := sample(t, false)
	require.Equal(t, append([]byte{100, 0, 0, 0, 2, 0, 0, 0}, filled(1)...), file[:recordSize])
}

func TestBadStepsAreRefused(t *testing.T) {
	trace, file := sample(t, false)
	for want, bad := range map[string][]byte{
		"step 2: unexpected EOF":    file[:len(file)-1],
		"step 3: time goes back":    slices.Concat(file, file),
		"step 0: page 3 is outside": append([]byte{0, 0, 0, 0, 3, 0, 0, 0}, filled(1)...),
	} {
		require.NoError(t, os.WriteFile(trace.steps, bad, 0o600))
		_, err := collect(trace.Steps(0))
		require.ErrorContains(t, err, want)
	}

	trace, file = sample(t, true)
	require.NoError(t, os.WriteFile(trace.steps, file[:len(file)-1], 0o600))
	_, err := collect(trace.Steps(0))
	require.ErrorContains(t, err, "unexpected EOF")
}

func TestBadFoldersAreRefused(t *testing.T) {
	trace, _ := sample(t, true)
	dir := filepath.Dir(trace.steps)
	_, err := Create(dir, memory, false)
	require.ErrorIs(t, err, os.ErrExist)

	require.NoError(t, os.Remove(trace.steps))
	_, err = Open(dir)
	require.ErrorContains(t, err, "steps.bin.zst")
	require.NoError(t, os.Truncate(trace.memory, 100))
	_, err = Open(dir)
	require.ErrorContains(t, err, "not the size of a memory")
}

func TestTheWriterRefusesWhatTheReaderWould(t *testing.T) {
	w, err := Create(t.TempDir(), memory, false)
	require.NoError(t, err)
	defer w.Close()
	require.NoError(t, w.Write(steps[2]))
	require.ErrorContains(t, w.Write(steps[0]), "time goes back")
	require.ErrorContains(t, w.Write(Step{At: time.Hour, Content: []byte{1}}), "not a page")
	require.ErrorContains(t, w.Write(Step{At: 2000 * time.Hour, Content: filled(1)}), "later than")
}

func FuzzSteps(f *testing.F) {
	traces := map[bool]*Trace{}
	for _, compress := range []bool{false, true} {
		var file []byte
		traces[compress], file = sample(f, compress)
		f.Add(file, compress)
	}
	f.Fuzz(func(t *testing.T, file []byte, compressed bool) {
		trace := traces[compressed]
		require.NoError(t, os.WriteFile(trace.steps, file, 0o600))
		var last time.Duration
		for s, err := range trace.Steps(0) {
			if err != nil {
				return
			}
			require.Less(t, int(s.Page), trace.Pages())
			require.GreaterOrEqual(t, s.At, last)
			require.Len(t, s.Content, page.Size)
			last = s.At
		}
	})
}
