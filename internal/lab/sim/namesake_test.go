package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestARestoredSiteErasesADesktopWhoseNameHasBeenUsedAgain(t *testing.T) {
	play(t, func(s stage) {
		backups := s.backups()
		s.d.remove()
		s.rest()
		for _, site := range s.node("a/1").daemon.agent.State().Registrars(s.d.name) {
			s.command(site, ledger.Learn{Sighting: ledger.Sighting{Name: s.d.name, ID: "beef", Site: "b", Epoch: 100, Deleted: true}})
		}
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.until("the disk is erased", restWithin, func() bool {
			return !slices.ContainsFunc(s.site("a"), func(n *node) bool { return n.holds(s.d) || len(n.aside(s.d)) > 0 })
		})
	})
}

// The desktop may have been given back between the two, in an entry that the host has yet to get.
func TestAHostDoesNotRefuseATokenByAnotherAskersFinding(t *testing.T) {
	playOnce(t, func(s stage) {
		_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		for asker := range uint64(2) {
			for _, want := range []error{ledger.ErrUndecided, ledger.ErrStranger} {
				var verdict error
				d := s.d.owner.daemon
				d.post(func() { verdict = d.agent.Access().CheckToken(s.d.name, id, asker) })
				s.run(1500 * time.Millisecond)
				require.ErrorIs(s, verdict, want)
			}
		}
	})
}

func TestAStrangerCannotTellThatADesktopIsAtASilentSite(t *testing.T) {
	playOnce(t, func(s stage) {
		s.rest()
		_, id := pki.NewUserToken(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))
		d, unused := s.node("b/1").daemon, "none"
		for d.agent.State().Registrar(unused) == "a" {
			unused += "x"
		}
		defer s.silence("b", "c")()
		unreachable := func(name string) bool {
			var refusal error
			d.post(func() { d.agent.Directory().Vouch(name, id, func(_ directory.Located, err error) { refusal = err }) })
			s.until("the search ends", 2*soon, func() bool { return refusal != nil })
			return errors.Is(refusal, directory.ErrUnreachable)
		}
		want, got := unreachable(unused), unreachable(s.d.name)
		openbug.Shows(t, "name-leaks-in-a-cut", func(t openbug.T) { require.Equal(t, want, got) })
	})
}
