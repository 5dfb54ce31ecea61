package qmp

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnswersAndEventsInterleave(t *testing.T) {
	var asked bytes.Buffer
	c, err := Open(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(`{"QMP": {}} {"return": {}}
		{"event": "MIGRATION", "data": {"status": "setup"}, "timestamp": {"seconds": 5, "microseconds": 7}}
		{"return": {"status": "active"}}
		{"event": "STOP"}
		{"event": "MIGRATION", "data": {"status": "completed"}}
		{"error": {"desc": "no"}}`), &asked})
	require.NoError(t, err)

	var result struct{ Status string }
	require.NoError(t, c.Execute("migrate", Args{"uri": "unix:a"}, &result))
	require.Equal(t, "active", result.Status)
	require.Equal(t, time.Unix(5, 7000), c.Last("MIGRATION").At)
	require.Equal(t, `{"execute":"qmp_capabilities"}`+"\n"+`{"execute":"migrate","arguments":{"uri":"unix:a"}}`+"\n", asked.String())

	completed := func(e Event) bool { return bytes.Contains(e.Data, []byte("completed")) }
	require.NoError(t, c.Await("MIGRATION", completed))
	require.NoError(t, c.Await("MIGRATION", completed), "it has happened already")
	require.EqualError(t, c.Execute("cont", nil, nil), "QMP cont: refused: no")
	require.ErrorIs(t, c.Await("RESUME", completed), io.EOF)
}

func FuzzReplies(f *testing.F) {
	f.Add(`{"QMP": {}} {"return": {}} {"event": "STOP", "timestamp": {"seconds": 5}} {"error": {"desc": "no"}}`)
	f.Fuzz(func(t *testing.T, replies string) {
		c, err := Open(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(replies), io.Discard})
		if err == nil {
			require.Error(t, c.Await("STOP", func(Event) bool { return false }), "the replies have an end")
		}
	})
}
