package follow

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLastLineSaysWhyTheDesktopIsSilent(t *testing.T) {
	var out strings.Builder
	teller := &Teller{W: &out}
	told := func(events ...Event) string {
		out.Reset()
		for _, e := range events {
			teller.Tell(e)
		}
		return regexp.MustCompile(`(?m)^\S+ `).ReplaceAllString(out.String(), "")
	}
	stranded := errors.New("gateway a/1: it cannot reach the desktop")
	second, third := Event{Kind: Routed, Gateway: "a/2", Err: stranded}, Event{Kind: Routed, Gateway: "a/3", Err: stranded}

	stopped := Event{Kind: Silent, Err: errors.New("it is stopped"), Halted: true}
	require.Equal(t, stopped.String()+"\n", told(stopped, second, third, second, third))
	require.Equal(t, "the gateway is a/3\nthe desktop answers again\n", told(Event{Kind: Answering}))

	far := Event{Kind: Silent, Err: errors.New("it is out of reach")}
	require.Equal(t, far.String()+"\n"+second.String()+"\n"+far.String()+"\n", told(far, second))
	require.Equal(t, "the desktop answers again\n"+third.String()+"\n", told(Event{Kind: Answering}, third))
}
