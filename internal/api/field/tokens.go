package field

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// TokenState describes a user's token, or an operator's credential.
func TokenState(revoked bool, expires time.Time) apiv1.TokenState {
	switch {
	case revoked:
		return apiv1.TokenState_TOKEN_STATE_REVOKED
	case time.Now().Before(expires):
		return apiv1.TokenState_TOKEN_STATE_LIVE
	}
	return apiv1.TokenState_TOKEN_STATE_EXPIRED
}
