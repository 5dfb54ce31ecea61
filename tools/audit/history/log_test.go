package history

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALogReadsBackAsItWasWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	log, err := Create(path)
	require.NoError(t, err)
	want := &History{
		Faults:   []Fault{{Span: Span{1, 9}, Kind: Kill}, {Span: Span{2, 3}, Kind: Cut}},
		Commands: []Command{{Verb: Show, Shown: &Shown{Epoch: 7, Moves: []Move{{ID: "m", Freeze: Duration(90 * time.Millisecond)}}}}},
	}
	log.Add(want.Faults[1])
	log.Add(want.Commands[0])
	log.Add(want.Faults[0])
	require.NoError(t, log.Close())
	got, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, want, got)
}
