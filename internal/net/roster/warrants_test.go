package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestWarrantsAreNeededOnceNoBearersOrderCanMatter(t *testing.T) {
	v, began := newView(nil), Stamp{At: time.Unix(1e9, 0)}
	require.Nil(t, v.warrants(nil).Signed)

	issued{Credential{Stamp: began, ID: "founder", Role: pki.Admin, Signs: true, Founder: true}}.apply(v)
	issued{Credential{Stamp: began, ID: "viewer", Role: pki.Viewer, Expires: began.At.Add(time.Hour)}}.apply(v)
	require.NotNil(t, v.warrants(nil).Signed)
	require.Zero(t, v.warrants(nil).NeededAfter)

	issued{Credential{Stamp: began, ID: "bearer", Role: pki.Helpdesk, Expires: began.At.Add(time.Hour)}}.apply(v)
	require.Equal(t, tokensEnd(began.At.Add(time.Hour)), v.warrants(nil).NeededAfter)
	revoked{began, "bearer"}.apply(v)
	require.Equal(t, tokensEnd(began.At), v.warrants(nil).NeededAfter)

	upgraded := newView(nil)
	issued{Credential{Stamp: began, ID: "first", Role: pki.Admin, Signs: true}}.apply(upgraded)
	require.Equal(t, tokensEnd(began.At), upgraded.warrants(nil).NeededAfter)
}
