package qemu

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAgentIsToldTheTimeOnlyIfItSaysThatItIsBehind(t *testing.T) {
	const told = `{"execute":"guest-set-time","arguments":{"time":100000000000}}` + "\n"
	for answers, want := range map[string]string{
		`{"return": 89000000000}`:           told,
		"\xff{\n" + `{"return": -1}` + "\n": told,
		`{"return": 91000000000}`:           "",
		`{"return": 900000000000}`:          "",
		`{"return": {}}`:                    "",
		`{"error": {"class": "Disabled"}}`:  "",
	} {
		var said strings.Builder
		correct(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(answers), &said}, func() time.Time { return time.Unix(100, 0) })
		require.Equal(t, want, said.String(), answers)
	}
}
