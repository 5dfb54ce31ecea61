package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A token is the text of a private key, with which a client signs. After the prefix, in base32:
//
//	a user's       seed:32  expires:4
//	an operator's  seed:32, and then a dot and the certificate that [Authority.Token] made
//
// The tokens of protocol version 4 are bearer tokens, which work only by being shown.
const (
	userKeyPrefix     = "ddu2_"
	operatorKeyPrefix = "ddo2_"

	// keyMark ends the digest in the ID of a user's key, so that a host knows from the ID alone to ask for a signature.
	keyMark = "\xd5\x1c\x9e\x02"
)

var (
	errMalformed = errors.New("the token is malformed: it may have been cut short when it was copied")
	errForged    = errors.New("the token's signature is damaged or forged")
)

// A PublicKey checks what a Key has signed.
type PublicKey [ed25519.PublicKeySize]byte

func (p PublicKey) String() string { return letters.EncodeToString(p[:]) }

// userID returns the ID of the user's token that has this key.
func (p PublicKey) userID(expires time.Time) TokenID {
	sum := sha256.Sum256(appendExpiry(append([]byte(userKeyPrefix), p[:]...), expires))
	return TokenID(appendExpiry(append(sum[:digestSize-len(keyMark)], keyMark...), expires))
}

// signed reports whether [Key.sign] made the signature, for the same purpose.
func (p PublicKey) signed(purpose string, message, signature []byte) bool {
	return ed25519.VerifyWithOptions(p[:], message, signature, &ed25519.Options{Context: purpose}) == nil
}

// A Key is a token that never leaves its client.
type Key struct {
	private     ed25519.PrivateKey
	id          TokenID
	certificate string // an operator's
}

// NewKey draws a key, which becomes a token by [Key.UserToken] or [Key.OperatorToken].
func NewKey() *Key {
	_, private, _ := ed25519.GenerateKey(rand.Reader) // never fails
	return &Key{private: private}
}

// UserToken returns a token that opens nothing until its ID has been recorded.
func (k *Key) UserToken(expires time.Time) (string, TokenID) {
	return userKeyPrefix + letters.EncodeToString(appendExpiry(k.private.Seed(), expires)), k.Public().userID(expires)
}

// OperatorToken joins the key to its certificate.
func (k *Key) OperatorToken(certificate string) string {
	return operatorKeyPrefix + letters.EncodeToString(k.private.Seed()) + "." + certificate
}

// IsKey tells a key from a bearer token, by its form alone.
func IsKey(token string) bool {
	return strings.HasPrefix(token, userKeyPrefix) || strings.HasPrefix(token, operatorKeyPrefix)
}

// ParseKey reads a token that is a key. It does not check an operator's certificate.
func ParseKey(token string) (*Key, error) {
	if text, ok := strings.CutPrefix(token, userKeyPrefix); ok {
		body := decodeExactly(text, ed25519.SeedSize+expirySize)
		if body == nil {
			return nil, errMalformed
		}
		k := &Key{private: ed25519.NewKeyFromSeed(body[:ed25519.SeedSize])}
		k.id = k.Public().userID(readExpiry(body[ed25519.SeedSize:]))
		return k, nil
	}
	text, ok := strings.CutPrefix(token, operatorKeyPrefix)
	text, certificate, _ := strings.Cut(text, ".")
	seed := decodeExactly(text, ed25519.SeedSize)
	if !ok || seed == nil {
		return nil, errMalformed
	}
	o := unverified(certificate)
	k := &Key{ed25519.NewKeyFromSeed(seed), o.TokenID(), certificate}
	if o.Holder != k.Public() {
		return nil, errMalformed
	}
	return k, nil
}

// Public returns the key's public half.
func (k *Key) Public() PublicKey { return PublicKey(k.private[ed25519.SeedSize:]) }

// ID returns that of the token that the key was parsed from.
func (k *Key) ID() TokenID { return k.id }

// ProveLoss signs an admin's declaration that a site is lost.
func (k *Key) ProveLoss(site cluster.Site) cluster.Proof { return cluster.ProveLoss(k.private, site) }

// Endorse signs an admin's issue of a user's token.
func (k *Key) Endorse(user string, id TokenID) cluster.Endorsement {
	return cluster.Endorse(k.private, user, id)
}

func (k *Key) sign(purpose string, message []byte) []byte {
	signature, _ := k.private.Sign(nil, message, &ed25519.Options{Context: purpose}) // fails only for bad options
	return signature
}
