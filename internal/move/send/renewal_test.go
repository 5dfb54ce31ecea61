package send

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

func TestAnOffsiteCopyDoesNotBidWhileAMoveHasItsSitesSession(t *testing.T) {
	m, c, d := &Mover{desktops: map[string]*desktop{}}, &cover{name: "ann"}, &desktop{senders: map[target]*sender{}}
	m.desktops["ann"] = d
	add := func(to target) *sender {
		d.senders[to] = &sender{mover: m, cover: c, to: to}
		return d.senders[to]
	}
	move, same, other := add(target{site: "b", node: "b/2"}), add(target{site: "b", diskOnly: true}), add(target{site: "c", diskOnly: true})
	same.inSession.Store(true)
	require.False(t, same.shutOut())
	move.inSession.Store(true)
	require.False(t, other.shutOut())
	require.NoError(t, (&transfer{sender: same}).renew(t.Context(), t.Context()), "it has no flow to bid with")
}

func TestARenewalThatHasLostTheLinkGivesWayToItsStandby(t *testing.T) {
	tr, refresh := newTransfer(t), policy.Need{Class: policy.AheadClass, Bytes: 1 << 20, Worth: 1}
	schedule := policy.Offsite{Goal: 4 * time.Hour, AsOf: time.Now().Add(-time.Hour)}
	tr.sender.cover, tr.sender.mirror = &cover{schedule: schedule}, new(source.Mirror)
	tr.goal.duty.goal, tr.session, tr.renewing = schedule.Goal, new(session.Session), true
	need, _, err := tr.orRenewal(t.Context(), refresh, true)
	require.NoError(t, err)
	require.Equal(t, refresh, need)
}
