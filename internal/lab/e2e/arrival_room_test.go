//go:build external

package e2e

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAReturnThatWouldFillASitesDisksIsRefusedAndGivesItsRoomBack(t *testing.T) {
	const free, grown = 50 * mib, 56 * mib // the floor is 32 MiB
	options := shaped(100)
	options.OwnDisks, options.DiskBytes = true, 512*mib
	w := newWorld(t, options)
	alice := w.idle("alice")
	w.must("desktop", "stop", "alice")
	w.must("desktop", "set", "alice", "--disk", "64MiB")
	w.must("desktop", "start", "alice")
	bob := w.idle("bob").open(baseImage(baseKey))
	w.must("move", "alice", "south")
	w.must("moves", "pause") // so that nothing is copied ahead
	w.hit(func(node cluster.Node) (testbed.Undo, error) { return w.CrowdDisk(node, free) }, w.Nodes(north)...)
	disk := alice.open(make([]byte, mib))
	for off := int64(0); off < grown; off += mib {
		_, _ = rand.Read(disk.want)
		require.NoError(t, disk.device.WriteAt(w.soon(), disk.want, off))
	}

	id := request(alice, north)
	w.must("moves", "resume")
	refusal := alice.follow(id)
	require.Contains(t, refusal.GetReason(), "site north is full")
	openbug.Shows(t, "arriving-move-fills-site", func(t openbug.T) { require.Less(t, refusal.GetBytesSent(), uint64(mib)) })
	bob.scribble()
	alice.goneFrom(north)
	bob.compare()
}
