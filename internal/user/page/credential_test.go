package page

import (
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestATokenIsFoundInWhatPeopleAreSent(t *testing.T) {
	own, err := pki.NewAuthority()
	require.NoError(t, err)
	other, err := pki.NewAuthority()
	require.NoError(t, err)
	token, _ := pki.NewUserToken(time.Now().Add(time.Hour))
	admins, err := own.NewOperatorToken(pki.Operator{Name: "ada", Role: pki.Admin, Expires: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	link := "https://desk.example.com/#token=" + token // as release 6 wrote it
	file := func(a *pki.Authority, token string) string {
		text, err := toml.Marshal(config.Client{API: []string{"a:1"}, Authority: a.Trust(), Token: token, Link: link})
		require.NoError(t, err)
		return string(text)
	}
	for _, text := range []string{
		token, " <" + token + ">.\n", "token = '" + token + "'", token[:30] + "\r\n " + token[30:],
		file(own, token), "\uFEFF" + strings.ReplaceAll(file(own, token), "\n", "\r\n"),
	} {
		found, err := TokenIn(text, own.Trust())
		require.NoError(t, err, text)
		require.Equal(t, token, found)
	}
	for text, reason := range map[string]string{
		"": "not a user's", "https://desk.example.com": "is a link", link: "is a link", file(own, admins): "not a user's",
		file(other, token): "another Driftdesk", file(own, token)[:200]: "not a sign-in file",
	} {
		_, err := TokenIn(text, own.Trust())
		require.ErrorContains(t, err, reason)
	}
}
