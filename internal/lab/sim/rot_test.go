package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// lagsOnABlock leaves a/3 away, with an older version of the first block than the others, which it returns.
func (s stage) lagsOnABlock() (lagging *fault, older store.Block) {
	written := func() bool { return len(s.d.disk[0]) == 1 && len(s.d.disk[0][0].content.Data) > 0 }
	s.stormy = true
	s.until("the block is written", time.Minute, written)
	s.d.idle = true
	s.run(time.Second)
	older, lagging, s.d.idle = s.d.disk[0][0].content, s.node("a/3").crashDaemon(), false
	s.until("it is on two nodes only", time.Minute, func() bool { return written() && s.d.disk[0][0].content.Hash != older.Hash })
	s.d.idle = true
	s.run(soon)
	return lagging, older
}

// writesPastRot has the block rot on a/1 while its only other copy is away, and sees that a write to another is acknowledged.
func (s stage) writesPastRot(lagging *fault, meanwhile func(stage)) {
	host := s.node("a/1")
	require.True(s, host.rot(s.d, 0))
	s.node("a/2").crashDaemon()
	meanwhile(s)
	lagging.heal()
	s.until("the ledger hears of the block", 4*soon, func() bool { return s.d.record.Rotten() })
	s.run(soon)

	var acknowledged bool
	same, err := host.daemon.agent.Replica(s.d.name).Store().Get(blocks[1:2])
	require.NoError(s, err)
	host.daemon.agent.Write(s.d.name, s.d.record.Epoch, same, false, func(err error) { acknowledged = err == nil })
	s.until("the write is acknowledged", soon, func() bool { return acknowledged })
	_, err = s.node("a/3").daemon.agent.Replica(s.d.name).Store().Get(blocks[:1])
	require.ErrorAs(s, err, new(*store.RotError))
}

var patientWorld = config{sites: []int{3, 3}, failoverAfter: time.Minute}

func TestARottenBlockHoldsUpNoWriteToAnother(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(stage)
		boots     int
	}{
		"in one term":                          {func(stage) {}, 1},
		"after a restart of the host's daemon": {func(s stage) { s.node("a/1").crashDaemon().heal() }, 1},
		"after a failover":                     {func(s stage) { s.node("a/1").guests[0].crash() }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, patientWorld, *plays, func(s stage) {
				lagging, _ := s.lagsOnABlock()
				s.writesPastRot(lagging, c.meanwhile)
				s.rest()
				s.run(time.Second)
				for _, n := range s.site("a") {
					_, err := n.daemon.agent.Replica(s.d.name).Store().Get(blocks)
					require.NoError(s, err)
				}
				require.Equal(s, c.boots, s.d.boots)
			})
		})
	}
}

func TestAPeerThatIsSentABlockAsRottenKeepsItsOwnVersion(t *testing.T) {
	playOn(t, patientWorld, *plays, func(s stage) {
		lagging, older := s.lagsOnABlock()
		s.writesPastRot(lagging, func(stage) {})
		host := s.node("a/1")
		host.crashDaemon().heal() // which forgets what the peer had offered
		s.run(soon)
		s.d.disk[0] = []*write{{content: older}}
		r := host.daemon.agent.Replica(s.d.name)
		require.True(s, s.d.record.Rotten(), "the alarm outlives the daemon")
		s.run(2 * soon)
		s.command("a", ledger.Forfeit{Name: s.d.name, Rot: s.d.record.Rot})
		s.until("the older version takes its place", 2*soon, func() bool { return r.Store().Hash(blocks[0]) == older.Hash })
	})
}
