package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestWitnessesLetNoDeletionFromABackupRunOut(t *testing.T) {
	const keep = 12 * time.Second
	for name, since := range map[string]func(name string) ledger.Command{
		"brought back": func(name string) ledger.Command { return ledger.Undelete{Name: name} },
		"kept longer":  func(name string) ledger.Command { return ledger.Trash{Name: name, For: week, Renew: true} },
	} {
		for who, deaf := range map[string][]cluster.Site{"the registrar": {"b", "c"}, "the other witnesses": {"d"}} {
			t.Run(name+", as is known to "+who, func(t *testing.T) {
				playOn(t, fourSites, *plays, func(s stage) {
					s.d.remove()
					s.d = s.create(s.nameOf("a", "d"), "a")
					s.rest()
					require.NoError(s, s.wait(s.d.trash(keep)))
					s.run(time.Second)
					backups := s.diskImages()
					for _, site := range deaf {
						s.cut(string(site), "", bothWays)
					}
					s.command("a", since(s.d.name))
					s.run(2 * time.Second)
					s.powerCut("a", func(n *node) { n.fs = backups[n] })
					silence := s.cut("d", "", bothWays)
					s.run(2 * keep)
					silence.heal()
					s.run(keep)
					s.comesBack()
				})
			})
		}
	}
}
