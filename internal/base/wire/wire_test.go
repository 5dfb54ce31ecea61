package wire

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

type (
	note struct {
		Text  string
		Data  []byte
		Marks map[string]int
		Next  *note
	}
	ping struct{ N uint64 }
)

var (
	union  = NewUnion(map[byte]any{1: note{}, 2: ping{}})
	sample = note{Text: "hello", Data: []byte{1, 2}, Marks: map[string]int{"a": 1, "b": -2, "c": 3}, Next: &note{Text: "\xff"}}
)

func TestFramesKeepTheirValuesAndOrder(t *testing.T) {
	stream := bytes.NewBuffer(append(union.Frame(sample), union.Frame(ping{7})...))
	for _, want := range []any{sample, ping{7}} {
		got, err := union.ReadFrame(stream)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	_, err := union.ReadFrame(stream)
	require.ErrorIs(t, err, io.EOF)
}

func TestDecodedValueDoesNotShareItsInput(t *testing.T) {
	data := union.Append(nil, sample)
	got, err := union.Decode(data)
	require.NoError(t, err)
	clear(data)
	require.Equal(t, sample, got)
}

func TestFieldsOfALaterReleaseAreIgnored(t *testing.T) {
	got, err := union.Decode(Append([]byte{2}, struct{ N, Later uint64 }{7, 8}))
	require.NoError(t, err)
	require.Equal(t, ping{7}, got)
}

func TestBadFramesNameTheirFault(t *testing.T) {
	for want, frame := range map[string][]byte{
		"empty message":       {0, 0, 0, 0},
		"unknown kind 9":      {0, 0, 0, 1, 9},
		"malformed wire.ping": {0, 0, 0, 2, 2, 0xff},
		"over the limit":      {0xff, 0xff, 0xff, 0xff},
		"unexpected EOF":      {0, 0, 0, 5, 2},
	} {
		_, err := union.ReadFrame(bytes.NewReader(frame))
		require.ErrorContains(t, err, want)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(union.Frame(sample))
	f.Add(union.Frame(ping{7}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		v, err := union.ReadFrame(bytes.NewReader(frame))
		if err != nil {
			return
		}
		again, err := union.ReadFrame(bytes.NewReader(union.Frame(v)))
		require.NoError(t, err)
		require.Equal(t, v, again)
	})
}
