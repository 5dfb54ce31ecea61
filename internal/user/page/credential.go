package page

import (
	"errors"
	"fmt"
	"strings"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// TokenIn returns the user's token in a client file or in that file's line for it, or one that stands alone.
// It takes none from an address, as release 6 sent them, since whoever has the browser next can find those in its history.
func TokenIn(text string, cluster *pki.Trust) (token string, err error) {
	token = strings.Join(strings.Fields(text), "") // mail may have folded it
	token = strings.Trim(strings.TrimPrefix(token, "token="), `<>().,"'`)
	if strings.Contains(text, "BEGIN CERTIFICATE") {
		var file config.Client
		if err := config.Decode([]byte(strings.TrimSpace(text)), &file); err != nil {
			return "", fmt.Errorf("that is not a sign-in file: %w", err)
		}
		if file.Authority != nil && *file.Authority != (pki.Trust{}) && file.Authority.Fingerprint() != cluster.Fingerprint() {
			return "", errors.New("that file is for another Driftdesk than this one")
		}
		token = file.Token
	} else if strings.Contains(token, "://") {
		return "", errors.New("that is a link, which signs nobody in: give your sign-in code or file, or ask your help desk for one")
	}
	if !pki.IsUserToken(token) {
		return "", errors.New("that is not a user's sign-in code or file")
	}
	return token, nil
}
