package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// The smallest file takes a page and an inode, and so reaches this limit however little it holds.
func TestASpillCountsAsWholePagesAndAnInode(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute, spillLimit: 2 * page.Size}, *plays, func(s stage) {
		s.stormy = true
		host := s.node("a/1")
		files := func() []string {
			names, _ := host.ram.List("spills/" + s.d.name + "." + s.d.id)
			return names
		}
		s.until("nothing is spilled", soon, func() bool { return len(files()) == 0 })
		slow := host.slowDisk(never)
		s.run(maxSync) // for a sync that had begun
		s.until("a write is spilled", soon, func() bool { return len(files()) > 0 })
		first := files()
		s.run(time.Second)
		require.Equal(s, first, files())
		slow.heal()
	})
}
