package pki

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The audiences keep anything else that the authority signs from passing as a bearer token, at a node of any release.
const (
	tokenAudience       = "driftdesk-api"
	certificateAudience = "driftdesk-key"
)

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

	// Holder is the public half of the operator's [Key]. It is zero for a bearer token.
	Holder PublicKey

	// Secret is random, and tells a bearer token from the operator's others. If it is empty, [Authority.Token] draws one.
	Secret string
}

// Signs reports whether the operator's token is a [Key].
func (o Operator) Signs() bool { return o.Holder != PublicKey{} }

// serial tells the token from the operator's others.
func (o Operator) serial() string {
	if o.Signs() {
		return o.Holder.String()
	}
	return o.Secret
}

// TokenID stands for the operator's token where a user's could also be. Only a node that has seen it in use can know that.
func (o Operator) TokenID() TokenID {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", o.Name, o.Role, o.serial()))
	clear(sum[:operatorZeros])
	return TokenID(appendExpiry(sum[:digestSize], o.Expires))
}

// Key is what a node signs with for the operator of a bearer token. Only one that has seen the token can know it.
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

func (c claims) operator() Operator {
	o := Operator{Name: c.Subject, Role: c.Role}
	if c.ExpiresAt != nil {
		o.Expires = c.ExpiresAt.Time
	}
	if slices.Contains(c.Audience, certificateAudience) {
		copy(o.Holder[:], decodeExactly(c.ID, len(o.Holder)))
	} else {
		o.Secret = c.ID
	}
	return o
}

// Token returns a JWT signed with EdDSA: the certificate of the operator's Holder, or without one a bearer token.
func (a *Authority) Token(o Operator) (string, error) {
	if err := o.Check(); err != nil {
		return "", err
	}
	audience := tokenAudience
	if o.Signs() {
		audience = certificateAudience
	}
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims{
		RegisteredClaims: jwt.RegisteredClaims{
			ID:        cmp.Or(o.serial(), rand.Text()),
			Subject:   o.Name,
			Audience:  jwt.ClaimStrings{audience},
			IssuedAt:  jwt.NewNumericDate(time.Now()),
			ExpiresAt: jwt.NewNumericDate(o.Expires),
		},
		Role: o.Role,
	}).SignedString(a.key)
}

// NewOperatorToken draws a key for the operator, and certifies it.
func (a *Authority) NewOperatorToken(o Operator) (string, error) {
	key := NewKey()
	o.Holder = key.Public()
	certificate, err := a.Token(o)
	return key.OperatorToken(certificate), err
}

// VerifyToken returns the operator who has handed over a whole token, if the authority signed it and it has not expired.
func (t *Trust) VerifyToken(token string) (Operator, error) {
	if IsKey(token) {
		key, err := ParseKey(token)
		if err != nil {
			return Operator{}, err
		}
		return t.verify(key.certificate)
	}
	o, err := t.verify(token)
	if o.Signs() {
		return Operator{}, errors.New("the token is only a certificate, and lacks its key")
	}
	return o, err
}

// unverified returns what a JWT claims, which is nothing if it is malformed.
func unverified(token string) Operator {
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &c); err != nil {
		return Operator{}
	}
	return c.operator()
}

func (t *Trust) verify(token string) (Operator, error) {
	if o, ok := t.verified.Load(token); ok && time.Now().Before(o.(Operator).Expires) {
		return o.(Operator), nil
	}
	t.verified.Delete(token)
	o, err := t.parse(token, jwt.WithAudience(tokenAudience, certificateAudience), jwt.WithExpirationRequired())
	if err == nil {
		t.verified.Store(token, o)
	}
	return o, err
}

// parse reads a JWT that the authority has signed.
func (t *Trust) parse(token string, options ...jwt.ParserOption) (Operator, error) {
	var c claims
	_, err := jwt.ParseWithClaims(token, &c, func(*jwt.Token) (any, error) { return t.cert.PublicKey, nil },
		append(options, jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding())...)
	if err != nil {
		return Operator{}, err
	}
	o := c.operator()
	if err := o.Check(); err != nil {
		return Operator{}, fmt.Errorf("token has invalid claims: %w", err)
	}
	return o, nil
}
