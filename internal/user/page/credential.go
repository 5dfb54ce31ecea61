package page

import (
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// TokenIn returns the user's token in a client file or a link, or one that stands alone.
func TokenIn(text string, cluster *pki.Trust) (token string, err error) {
	token = strings.TrimSpace(text)
	if strings.Contains(text, "BEGIN CERTIFICATE") {
		var file config.Client
		if err := config.Decode([]byte(token), &file); err != nil {
			return "", fmt.Errorf("that is not a sign-in file: %w", err)
		}
		if file.Authority != nil && *file.Authority != (pki.Trust{}) && file.Authority.Fingerprint() != cluster.Fingerprint() {
			return "", errors.New("that file is for another Driftdesk than this one")
		}
		token = file.Token
	} else if _, fragment, isLink := strings.Cut(strings.Join(strings.Fields(text), ""), config.LinkMark); isLink { // which mail may have folded
		token, _ = url.QueryUnescape(strings.TrimRight(fragment, `>).,"'`)) // what is malformed is no token
	}
	if !pki.IsUserToken(token) {
		return "", errors.New("that is not a user's link or sign-in file")
	}
	return token, nil
}
