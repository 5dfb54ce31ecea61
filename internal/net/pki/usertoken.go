package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
)

// Nobody certifies a user's token, so no key can forge one. It opens the desktops whose records list its [TokenID].
// It is a [Key], or else a bearer token, which after the prefix is in base32:
//
//	secret:26  expires:4
const (
	userTokenPrefix = "ddu1_"
	secretSize      = 26
	expirySize      = 4 // seconds since 1970
	digestSize      = 16
	operatorZeros   = 6
)

// MaxUserTokenLife is the longest that a user's token may last, and so the longest that a revocation must be kept.
const MaxUserTokenLife = 366 * 24 * time.Hour

// The ways in which a token ends.
var (
	ErrExpired = errors.New("the token has expired")
	ErrRevoked = errors.New("the token has been revoked")
)

var letters = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// A TokenID names a token and gives no power to use it. It is the start of the token's SHA-256, and then
// its expiry, so a revocation needs no record of the token. An operator's starts with zeros.
type TokenID [digestSize + expirySize]byte

// NewUserToken makes a token that opens nothing until its ID has been recorded.
func NewUserToken(expires time.Time) (string, TokenID) { return NewKey().UserToken(expires) }

// NewBearerToken makes a token as releases before protocol version 5 did, whose tokens still work. Only tests call it.
func NewBearerToken(expires time.Time) (string, TokenID) {
	secret := make([]byte, secretSize)
	_, _ = rand.Read(secret) // never fails
	body := appendExpiry(secret, expires)
	return userTokenPrefix + letters.EncodeToString(body), idOf(body)
}

// IsUserToken tells a user's token from an operator's, by its form alone.
func IsUserToken(token string) bool {
	return strings.HasPrefix(token, userTokenPrefix) || strings.HasPrefix(token, userKeyPrefix)
}

// IdentifyUserToken returns the ID of a user's token. Anyone can make a token that has one.
func IdentifyUserToken(token string) (TokenID, error) {
	if key, err := ParseKey(token); err == nil && !key.id.IsOperator() {
		return key.id, nil
	}
	text, ok := strings.CutPrefix(token, userTokenPrefix)
	body := decodeExactly(text, secretSize+expirySize)
	if !ok || body == nil || idOf(body).IsOperator() {
		return TokenID{}, errMalformed
	}
	return idOf(body), nil
}

// ParseTokenID reads what [TokenID.String] returned for a user's token.
func ParseTokenID(text string) (TokenID, error) {
	if id := decodeExactly(text, len(TokenID{})); id != nil && !TokenID(id).IsOperator() {
		return TokenID(id), nil
	}
	return TokenID{}, errors.New("a token's ID is 32 letters and digits, as 'driftdesk token list' shows it")
}

// IsOperator reports whether the token is an operator's, or for the zero ID, nobody's.
func (id TokenID) IsOperator() bool { return [operatorZeros]byte(id[:]) == [operatorZeros]byte{} }

// IsKey reports whether the token is a user's [Key].
func (id TokenID) IsKey() bool { return string(id[digestSize-len(keyMark):digestSize]) == keyMark }

// Expires returns the first instant at which the token is no good.
func (id TokenID) Expires() time.Time { return readExpiry(id[digestSize:]) }

// Expired reports whether the token's time is up.
func (id TokenID) Expired(now time.Time) bool { return !now.Before(id.Expires()) }

// String returns a user's token's ID in full, and the public name of an operator's.
func (id TokenID) String() string {
	if id.IsOperator() {
		return string(id.Credential())
	}
	return letters.EncodeToString(id[:])
}

// ExpiredError says when the token expired, and wraps ErrExpired.
func (id TokenID) ExpiredError() error {
	return fmt.Errorf("%w (at %s)", ErrExpired, id.Expires().UTC().Format(time.RFC3339))
}

func idOf(body []byte) TokenID {
	sum := sha256.Sum256(body)
	return TokenID(append(sum[:digestSize], body[secretSize:]...))
}

func appendExpiry(dst []byte, expires time.Time) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(min(max(expires.Unix(), 0), math.MaxUint32)))
}

func readExpiry(p []byte) time.Time { return time.Unix(int64(binary.BigEndian.Uint32(p)), 0) }

// decodeExactly returns nil unless text is the one encoding of some size bytes.
func decodeExactly(text string, size int) []byte {
	if len(text) != letters.EncodedLen(size) {
		return nil
	}
	data, err := letters.DecodeString(text)
	if err != nil || len(data) != size || letters.EncodeToString(data) != text {
		return nil
	}
	return data
}
