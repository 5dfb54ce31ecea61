package sim

import (
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestADesktopWhoseDiskIsGrownOnAHungHostBootsElsewhere(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: 2 * shortFailover}, *plays, func(s stage) {
		s.stormy = true
		host, spec := s.d.last.node, s.d.spec()
		hang := host.slowDisk(never)
		s.d.power(false)
		s.until("it is stopped", soon, func() bool { return s.d.record.Stopped && s.d.record.Started })
		s.command("a", ledger.SetHardware{Name: s.d.name, MemoryBytes: spec.MemoryBytes, DiskBytes: 2 * spec.DiskBytes})
		s.run(pick(s.world, 0, time.Second, soon))
		s.d.power(true)
		s.until("another node runs the desktop", time.Minute, func() bool { return s.d.running() != nil })
		hang.heal()
	})
}
