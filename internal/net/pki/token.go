package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// tokenAudience keeps anything else that the authority signs from passing as an operator's token.
const tokenAudience = "driftdesk-api"

// A Role says what an operator may do.
type Role string

// The roles. Each may do all that those before it may.
const (
	Viewer   Role = "viewer"
	Helpdesk Role = "helpdesk"
	Admin    Role = "admin"
)

var roles = []Role{Viewer, Helpdesk, Admin}

// Allows reports whether r may do what needs the other role. It is false if either is unknown.
func (r Role) Allows(needed Role) bool {
	rank := slices.Index(roles, needed)
	return rank >= 0 && slices.Index(roles, r) >= rank
}

// An Operator is the bearer of a token.
type Operator struct {
	Name    string
	Role    Role
	Expires time.Time // kept to the second

	// Secret is random, and tells the token from the operator's others. If it is empty, [Authority.Token] draws one.
	Secret string
}

// TokenID stands for the operator's token where a user's could also be. Only a node that has seen the token can know it.
func (o Operator) TokenID() TokenID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", o.Name, o.Role, o.Secret))
	clear(sum[:operatorZeros])
	return TokenID(appendExpiry(sum[:digestSize], o.Expires))
}

// Key is what the operator signs with. It is the token's alone, and so only a node that has seen that can know it.
func (o Operator) Key() ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("driftdesk: an operator's key: " + o.Secret))
	return ed25519.NewKeyFromSeed(seed[:])
}

// A CredentialID names an operator's token in public. It is a hash of its TokenID.
type CredentialID string

// Credential returns the public name of an operator's token.
func (id TokenID) Credential() CredentialID {
	sum := sha256.Sum256(id[:])
	return CredentialID(letters.EncodeToString(sum[:10]))
}

// Check says why there can be no such operator, if there cannot.
func (o Operator) Check() error {
	if err := cluster.CheckName(o.Name); err != nil {
		return fmt.Errorf("operator %w", err)
	}
	if !slices.Contains(roles, o.Role) {
		return fmt.Errorf("role %.40q is not one of %q", o.Role, roles)
	}
	return nil
}

type claims struct {
	jwt.RegisteredClaims
	Role Role `json:"role"`
}

// Token returns a bearer token for the operator: a JWT signed with EdDSA.
func (a *Authority) Token(o Operator) (string, error) {
	if err := o.Check(); err != nil {
		return "", err
	}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{
		RegisteredClaims: jwt.RegisteredClaims{
			ID:        cmp.Or(o.Secret, rand.Text()),
			Subject:   o.Name,
			Audience:  jwt.ClaimStrings{tokenAudience},
			IssuedAt:  jwt.NewNumericDate(time.Now()),
			ExpiresAt: jwt.NewNumericDate(o.Expires),
		},
		Role: o.Role,
	}).SignedString(a.key)
}

// VerifyToken returns the bearer of a token, if the authority signed it and it has not expired.
func (t *Trust) VerifyToken(token string) (Operator, error) {
	if o, ok := t.verified.Load(token); ok && time.Now().Before(o.(Operator).Expires) {
		return o.(Operator), nil
	}
	t.verified.Delete(token)
	var c claims
	_, err := jwt.ParseWithClaims(token, &c, func(*jwt.Token) (any, error) { return t.cert.PublicKey, nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(),
		jwt.WithAudience(tokenAudience), jwt.WithExpirationRequired())
	if err != nil {
		return Operator{}, err
	}
	o := Operator{Name: c.Subject, Role: c.Role, Expires: c.ExpiresAt.Time, Secret: c.ID}
	if err := o.Check(); err != nil {
		return Operator{}, fmt.Errorf("token has invalid claims: %w", err)
	}
	t.verified.Store(token, o)
	return o, nil
}
