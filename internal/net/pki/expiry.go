package pki

import "time"

// WarnBefore is how long before its end a token's holder, and the operators, are told of that.
const WarnBefore = 7 * 24 * time.Hour

// EndsSoon reports whether a token is in its last week. One that was meant to be brief must also be in the last quarter of its life.
func EndsSoon(issued, expires, now time.Time) bool {
	return now.Before(expires) && expires.Sub(now) <= min(WarnBefore, expires.Sub(issued)/4)
}

// Expiry returns when a user's or an operator's token says that it ends, or zero if it is malformed.
func Expiry(token string) time.Time {
	if key, err := ParseKey(token); err == nil {
		return key.id.Expires()
	} else if id, err := IdentifyUserToken(token); err == nil {
		return id.Expires()
	}
	return unverified(token).Expires
}
