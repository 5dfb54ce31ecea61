package alarm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubjectsOfOneStatementShareAnAlarmAndEachCountsOnce(t *testing.T) {
	var l List
	l.Note(DesktopHung, "hung", "bo")
	l.Note(DesktopHung, "hung", "al")
	l.Note(DesktopHung, "halted", "al")
	l.Raise(NodeDown, "a/1", "%s is silent", "a/1")
	require.Equal(t, []Alarm{
		{NodeDown, []string{"a/1"}, "a/1 is silent"}, {DesktopHung, []string{"al"}, "halted: al"}, {DesktopHung, []string{"al", "bo"}, "hung: al and bo"},
	}, l.All())
	require.Equal(t, map[*Kind]int{NodeDown: 1, DesktopHung: 2}, Count(l.All()))
}
