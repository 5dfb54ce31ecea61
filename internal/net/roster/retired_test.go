package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestARetiredKeyProvesOnlyTheLossesBeforeIt(t *testing.T) {
	r := newRig(t, "a/1")
	s, ana := r.signer("a/1"), r.admin
	ana.Name, ana.Secret = "ana", "seen by a thief"
	_, _, err := s.Issue(ana, "admin", time.Now())
	require.NoError(t, err)
	require.Empty(t, s.book.View().Unretired())
	_, err = s.Revoke("ana", ana.TokenID().Credential(), "admin", time.Now())
	require.NoError(t, err)

	require.NoError(t, s.Retire(s.book.View().Unretired(), []cluster.Site{"b"}))
	require.Empty(t, s.book.View().Unretired())
	require.True(t, s.book.Roster().Proves(cluster.ProveLoss(ana.Key(), "b"), "b"))
	require.False(t, s.book.Roster().Proves(cluster.ProveLoss(ana.Key(), "c"), "c"))
}
