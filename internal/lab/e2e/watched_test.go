//go:build long || external

package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAUserIsToldOfAnOperatorsSession(t *testing.T) {
	w := onLoopback(t)
	w.give("ann", "anns", north)
	user, _ := w.issue("ann", desk)
	ann := user.connect("anns", "--follow=false")
	ann.dial()
	require.NotContains(t, ann.said(), "operator")

	admin := w.on(desk).connect("anns", "--follow=false")
	ann.says("an operator is connected to the desktop, and can see its screen: admin")
	require.NoError(t, admin.process.Signal(os.Interrupt))
	ann.says("no operator is connected")
	<-admin.exited
}
