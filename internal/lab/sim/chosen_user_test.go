package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestChoosingATwinLetsNoUserInWhoHadLostTheOther(t *testing.T) {
	var standing ledger.Standing
	playOnce(t, func(s stage) {
		_, token := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		s.command("a", ledger.SetUser{Name: s.d.name, User: "ann"})
		s.command("a", ledger.AddToken{Name: s.d.name, User: "ann", ID: token})
		redo, newer := s.undoesMoves("b")
		s.works("a")
		s.command("a", ledger.SetUser{Name: s.d.name, User: "bob"})
		s.run(soon)
		redo()
		s.disputed("b", "a")
		s.d.disk, s.d.epoch = newer, 0
		s.chooses("b", "a")
		standing = s.record("b/1").Standing(token)
	})
	openbug.Shows(t, "choice-undoes-assignment", func(t openbug.T) { require.NotEqual(t, ledger.Welcome, standing) })
}
