//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASheetOfPeopleWhoHaveLeftIsShutOut(t *testing.T) {
	w := onLoopback(t)
	sessions := map[string]*connector{}
	for _, name := range []string{"ann", "bob"} {
		w.give(name, name+"s", north)
		user, _ := w.issue(name, desk)
		sessions[name] = user.connect(name+"s", "--follow=false")
	}
	leaver, stayer := sessions["ann"].dial(), sessions["bob"].dial()
	file := w.write("leavers.csv", []byte("\ufeffLast day;User name\r\n2027-01-08;Ann\r\n2027-01-08;cy\r\n;\r\n2027-01-09;ann\r\n"))
	require.Regexp(t, `ann +anns\ncy`, w.must("user", "bulk-remove", file, "--dry-run"))
	w.works(leaver)
	require.Contains(t, w.must("user", "bulk-remove", file), "1 removed, 1 without a desktop")
	w.cut(leaver)
	sessions["ann"].quits("token")
	w.works(stayer)
	require.Empty(t, w.desktop("anns").show().GetUser())
	require.Contains(t, w.must("user", "bulk-remove", file), "0 removed")
}
