package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAnEarlierReleasesAdminSignsOnceItsKeyIsListed(t *testing.T) {
	r := newRig(t, "a/1")
	s, old := r.signer("a/1"), r.admin
	old.Secret = "old"
	c := describe(old, stamp("admin"))
	c.Key = nil
	require.NoError(t, s.book.add(sign(r.authority, issued{c})))

	var sites cluster.Roster
	for _, listed := range []bool{false, true} {
		sites.Set(s.book.View().membership())
		require.Equal(t, listed, sites.Proves(cluster.ProveLoss(old.Key(), "b"), "b"))
		require.Equal(t, listed, sites.NeedsProof(time.Now()))
		now, err := s.ListKey(old)
		require.NoError(t, err)
		require.Equal(t, !listed, now)
	}
	require.True(t, c.At.Equal(s.book.View().Credentials[c.ID].At), "or a revocation of all until some time would miss it")
}

func TestATokenWithNoEndorsementIsRevokedForAYearAfterAnUpgradeAndNeverHandedOn(t *testing.T) {
	r := newRig(t, "a/1")
	s, ana := r.signer("a/1"), r.admin
	_, last := pki.NewBearerToken(time.Now().Add(pki.MaxUserTokenLife))
	_, later := pki.NewBearerToken(time.Now().AddDate(1, 1, 0))
	require.True(t, s.book.Roster().MayBeTheirs(nil, "ann", later))
	ana.Holder = pki.NewKey().Public()
	_, _, err := s.Issue(ana, "admin", time.Now())
	require.NoError(t, err)
	require.True(t, s.book.Roster().MayBeTheirs(nil, "ann", last))
	require.False(t, s.book.Roster().MayBeTheirs(nil, "ann", later))
	require.False(t, s.book.Roster().Genuine(nil, "ann", last))
}
