package process

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestAGuestThatMayRunAndDoesNotSaysWhy(t *testing.T) {
	c := Control{controlPage: new(controlPage)}
	at := func(d time.Duration) Permit {
		return Permit{Now: clock.Time(d), Until: clock.Time(d + time.Second), Epoch: 1, command: 1}
	}
	require.Empty(t, c.troubleAt(at(time.Hour)), "a process of an earlier release never beats")

	c.Beat(at(time.Hour))
	require.Empty(t, c.troubleAt(at(time.Hour+hungAfter)))
	late := at(time.Hour + hungAfter + 1)
	require.Equal(t, guest.Hung, c.troubleAt(late))
	late.command++
	require.Empty(t, c.troubleAt(late), "it is paused")

	c.SetTrouble("its guest is asleep")
	require.Equal(t, "its guest is asleep", c.troubleAt(at(time.Hour)))
	c.SetTrouble("a" + strings.Repeat("é", 500))
	require.True(t, utf8.ValidString(c.troubleAt(at(time.Hour))))
	c.SetTrouble("")
	require.Empty(t, c.troubleAt(at(time.Hour)))
}
