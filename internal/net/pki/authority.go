// Package pki holds a cluster's credentials.
//
// An [Authority] signs nodes' certificates, operators' tokens and the roster. A [Trust] is
// its public half, and is enough to check them. An [Identity] is what one node
// holds: keys of its own and the Trust, so its files can sign for nobody else.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	authorityLifetime = 30 * 365 * 24 * time.Hour

	// NodeLifetime is how long clients accept a node's certificate.
	NodeLifetime = 180 * 24 * time.Hour

	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 24 * time.Hour
)

// statement keeps what [Authority.Sign] signs apart from certificates and tokens.
var statement = &ed25519.Options{Context: "driftdesk statement"}

// An Authority is a cluster's signing key. Whoever holds it controls the cluster.
type Authority struct {
	trust *Trust
	key   ed25519.PrivateKey
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	public, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("make the authority's key: %w", err)
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: fmt.Sprintf("Driftdesk cluster %x", public[:8])},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	cert, err := sign(template, time.Now(), authorityLifetime, public, template, key)
	if err != nil {
		return nil, err
	}
	return &Authority{trust: newTrust(cert), key: key}, nil
}

// LoadAuthority reads the folder that [Authority.Save] wrote.
func LoadAuthority(dir string) (*Authority, error) {
	key, err := os.ReadFile(filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return nil, err
	}
	cert, err := os.ReadFile(filepath.Join(dir, authorityCertFile))
	if err != nil {
		return nil, err
	}
	a, err := parseAuthority(cert, key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return a, nil
}

func parseAuthority(cert, key []byte) (a *Authority, err error) {
	a = &Authority{trust: new(Trust)}
	if err := a.trust.UnmarshalText(cert); err != nil {
		return nil, fmt.Errorf("%s: %w", authorityCertFile, err)
	}
	if a.key, err = parseKey[ed25519.PrivateKey](key); err != nil {
		return nil, fmt.Errorf("%s: %w", authorityKeyFile, err)
	}
	if !a.key.Public().(ed25519.PublicKey).Equal(a.trust.cert.PublicKey) {
		return nil, fmt.Errorf("%s is not the key of %s", authorityKeyFile, authorityCertFile)
	}
	return a, nil
}

// Save writes the authority into dir, which must not exist yet.
func (a *Authority) Save(dir string) error {
	return writeFolder(dir,
		map[string]*x509.Certificate{authorityCertFile: a.trust.cert},
		map[string]crypto.PrivateKey{authorityKeyFile: a.key})
}

// Trust returns the authority's public half.
func (a *Authority) Trust() *Trust { return a.trust }

// Sign returns a signature and then the message, for [Trust.Open].
func (a *Authority) Sign(message []byte) []byte {
	signature, _ := a.key.Sign(nil, message, statement) // fails only for bad options
	return append(signature, message...)
}

func parseTLSKey(der []byte) (*ecdsa.PublicKey, error) {
	parsed, _ := x509.ParsePKIXPublicKey(der) // nil after an error
	if key, ok := parsed.(*ecdsa.PublicKey); ok && key.Curve == elliptic.P256() {
		return key, nil
	}
	return nil, errors.New("the TLS key is not a P-256 public key in PKIX form")
}

// Certify returns a certificate in DER for a node's [Keys.TLSKey], which lasts for NodeLifetime from now.
func (a *Authority) Certify(node cluster.Node, tlsKey []byte, now time.Time) ([]byte, error) {
	public, err := parseTLSKey(tlsKey)
	if err != nil {
		return nil, err
	}
	cert, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: string(node)},
		DNSNames:              []string{ServerName},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}, now, NodeLifetime, public, a.trust.cert, a.key)
	if err != nil {
		return nil, err
	}
	return cert.Raw, nil
}

// Issue makes an identity that is kept only in memory, and so cannot be renewed.
func (a *Authority) Issue(node cluster.Node) (*Identity, error) {
	keys, err := newKeys()
	if err != nil {
		return nil, err
	}
	der, err := a.Certify(node, keys.TLSKey(), time.Now())
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	id := &Identity{Keys: keys, trust: a.trust}
	id.cert.Store(cert)
	return id, nil
}

func sign(template *x509.Certificate, now time.Time, lifetime time.Duration, public crypto.PublicKey, parent *x509.Certificate, signer crypto.Signer) (*x509.Certificate, error) {
	template.NotBefore, template.NotAfter = now.Add(-backdate), now.Add(lifetime)
	if parent.NotBefore.Before(template.NotBefore) { // so that no wrong clock makes one that is not valid yet
		template.NotBefore = parent.NotBefore
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, signer)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %s: %w", template.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}
