package pki

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ServerName is in every node's certificate. Clients ask for it in place of the
// address that they dialled, so a node's address can change without a new certificate.
const ServerName = "node.driftdesk.internal"

// A Trust is an authority's certificate. It tells the cluster's nodes and
// operators from strangers, and is no secret. Its text form is PEM.
type Trust struct {
	cert *x509.Certificate

	// verified maps the tokens that cert's key has signed to their Operators. A signature takes longer to check than most calls take.
	verified *sync.Map
}

func newTrust(cert *x509.Certificate) *Trust { return &Trust{cert, new(sync.Map)} }

// MarshalText returns the certificate as PEM.
func (t *Trust) MarshalText() ([]byte, error) { return encodeCertificate(t.cert), nil }

// UnmarshalText reads an authority's certificate from PEM.
func (t *Trust) UnmarshalText(text []byte) error {
	cert, err := parseCertificate(text)
	if err != nil {
		return err
	}
	if _, ok := cert.PublicKey.(ed25519.PublicKey); !ok || !cert.IsCA {
		return errors.New("the certificate is not an authority's")
	}
	*t = *newTrust(cert)
	return nil
}

// A Fingerprint names a cluster. It is the start of the SHA-256 of its authority's certificate.
type Fingerprint [20]byte

func (f Fingerprint) String() string { return hex.EncodeToString(f[:]) }

// Fingerprint returns the cluster's.
func (t *Trust) Fingerprint() Fingerprint {
	sum := sha256.Sum256(t.cert.Raw)
	return Fingerprint(sum[:])
}

// Open returns the message within what [Authority.Sign] returned.
func (t *Trust) Open(signed []byte) ([]byte, error) {
	const size = ed25519.SignatureSize
	key, ok := t.cert.PublicKey.(ed25519.PublicKey)
	if !ok || len(signed) < size || ed25519.VerifyWithOptions(key, signed[size:], signed[:size], statement) != nil {
		return nil, errors.New("not signed by this cluster's key")
	}
	return signed[size:], nil
}

// CheckDate refuses a date from before the cluster was made, such as a flat clock battery leaves.
func (t *Trust) CheckDate(now time.Time) error {
	if now.Before(t.cert.NotBefore) {
		return fmt.Errorf("this node's date is %s, which is before the cluster was made: set its clock", now.UTC().Format(time.DateOnly))
	}
	return nil
}

// certified says why cert has never been that of one of the cluster's nodes, if it has not.
func (t *Trust) certified(cert *x509.Certificate) error {
	if err := cert.VerifyHostname(ServerName); err != nil {
		return err
	}
	if err := cert.CheckSignatureFrom(t.cert); err != nil {
		return x509.UnknownAuthorityError{Cert: cert}
	}
	return nil
}

// APIClientTLS returns the TLS settings for a client of the API. They accept
// any node of the cluster, whatever address was dialled.
func (t *Trust) APIClientTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: t.pool(), ServerName: ServerName}
}

func (t *Trust) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	pool.AddCert(t.cert)
	return pool
}
