package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// An Identity lets one node prove its name to the others and to clients. It is safe for concurrent use.
type Identity struct {
	Keys
	trust *Trust
	cert  atomic.Pointer[x509.Certificate]
}

// LoadIdentity reads the folder that [Keys.Install] completed, and checks that its certificate
// belongs with its key and its authority. It may have expired, since the node must run to renew it.
func LoadIdentity(dir string) (*Identity, error) {
	authority, err := readCertificate(dir, authorityCertFile)
	if err != nil {
		return nil, err
	}
	cert, err := readCertificate(dir, nodeCertFile)
	if err != nil {
		return nil, err
	}
	id := &Identity{trust: newTrust(authority)}
	if id.Keys, err = loadKeys(dir); err != nil {
		return nil, err
	}
	if err := id.check(cert); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	id.cert.Store(cert)
	return id, nil
}

func (id *Identity) check(cert *x509.Certificate) error {
	if !id.key.PublicKey.Equal(cert.PublicKey) {
		return fmt.Errorf("%s is not the key of %s", nodeKeyFile, nodeCertFile)
	}
	if err := id.trust.certified(cert); err != nil {
		return fmt.Errorf("check %s against %s: %w", nodeCertFile, authorityCertFile, err)
	}
	return nil
}

// Renew checks a certificate in DER, saves it, and shows it on every connection from then on.
func (id *Identity) Renew(certificate []byte) error {
	cert, err := x509.ParseCertificate(certificate)
	if err != nil {
		return fmt.Errorf("read the new certificate: %w", err)
	}
	if err := id.check(cert); err != nil {
		return err
	}
	if old := id.cert.Load(); old != nil && (nodeOf(cert) != nodeOf(old) || cert.NotAfter.Before(old.NotAfter) && !id.Postdated()) {
		return errors.New("the new certificate has another name, or expires before the old one")
	}
	if err := vfs.WriteFile(vfs.OS, filepath.Join(id.dir, nodeCertFile), encodeCertificate(cert)); err != nil {
		return err
	}
	id.cert.Store(cert)
	return nil
}

// Node returns the name in the identity's certificate.
func (id *Identity) Node() cluster.Node { return nodeOf(id.cert.Load()) }

// Expires returns when clients will stop accepting the node, unless its certificate is renewed.
func (id *Identity) Expires() time.Time { return id.cert.Load().NotAfter }

// Postdated reports whether the certificate lasts longer than any may, as one does whose signer's clock was ahead.
func (id *Identity) Postdated() bool {
	return time.Until(id.Expires()) > NodeLifetime+backdate && id.trust.CheckDate(time.Now()) == nil
}

// Trust returns the public half of the authority that issued the identity.
func (id *Identity) Trust() *Trust { return id.trust }

// APIServerTLS returns the TLS settings for serving the API over HTTP/2 and HTTP/1.1.
// The authority's certificate is sent too, for [FetchTrust]. Only a node is asked for its own, since a browser would ask its user.
func (id *Identity) APIServerTLS() *tls.Config {
	open := &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return new(id.chain(id.trust.cert.Raw)), nil },
	}
	mutual := open.Clone()
	mutual.ClientAuth = tls.RequireAnyClientCert
	mutual.VerifyConnection = func(state tls.ConnectionState) error { return id.trust.certified(state.PeerCertificates[0]) }
	open.GetConfigForClient = func(hello *tls.ClientHelloInfo) (other *tls.Config, _ error) {
		if slices.Contains(hello.SupportedProtos, passingProtocol) {
			other = mutual
		}
		return other, nil
	}
	return open
}

// passingProtocol is offered beside HTTP/2, and never chosen.
const passingProtocol = "driftdesk-node"

// Introduce changes [Trust.APIClientTLS] for a node that passes calls on, so that [Caller] names it.
// As in [Identity.PeerTLS], dates are not checked.
func (id *Identity) Introduce(c *tls.Config) {
	c.InsecureSkipVerify = true // VerifyPeerCertificate does it, and no session is resumed
	c.VerifyPeerCertificate = func(chain [][]byte, _ [][]*x509.Certificate) error {
		cert, err := x509.ParseCertificate(chain[0])
		if err != nil {
			return err
		}
		return id.trust.certified(cert)
	}
	c.NextProtos = append(c.NextProtos, passingProtocol)
	c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(id.chain()), nil }
}

// Caller returns the node that has connected to [Identity.APIServerTLS], or nothing for any other client.
func Caller(state *tls.ConnectionState) cluster.Node {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return Peer(*state)
}

// PeerTLS returns the TLS settings for either end of one connection between two nodes.
// The handshake fails unless the authority certified the other end and admit accepts its name.
//
// Dates are not checked. Between nodes the roster says who belongs, so neither a wrong
// clock nor a signer that is out of reach can stop a site.
func (id *Identity) PeerTLS(admit func(cluster.Node) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, Certificates: []tls.Certificate{id.chain()},
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, // VerifyConnection does it, for both ends
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := id.trust.certified(state.PeerCertificates[0]); err != nil {
				return fmt.Errorf("the other end is not a node of this cluster: %w", err)
			}
			return admit(Peer(state))
		},
	}
}

// Peer returns the node at the other end of a connection that was made with [Identity.PeerTLS] or [Trust.APIClientTLS].
func Peer(state tls.ConnectionState) cluster.Node { return nodeOf(state.PeerCertificates[0]) }

func (id *Identity) chain(issuers ...[]byte) tls.Certificate {
	cert := id.cert.Load()
	return tls.Certificate{Certificate: append([][]byte{cert.Raw}, issuers...), PrivateKey: id.key, Leaf: cert}
}

func nodeOf(cert *x509.Certificate) cluster.Node { return cluster.Node(cert.Subject.CommonName) }
