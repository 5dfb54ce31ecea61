package pki

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATokenThatHasBeenVerifiedStillExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority()
		require.NoError(t, err)
		token, err := authority.Token(Operator{Name: "ana", Role: Viewer, Expires: time.Now().Add(time.Minute)})
		require.NoError(t, err)
		for range 2 {
			_, err = authority.Trust().VerifyToken(token)
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		_, err = authority.Trust().VerifyToken(token)
		require.ErrorContains(t, err, "expired")
	})
}
