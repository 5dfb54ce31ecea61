package pki

import (
	"crypto"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// Keys are a node's private keys. They are made on its machine, and stay there.
type Keys struct {
	dir         string
	key         *ecdsa.PrivateKey // P-256, because it also serves HTTPS and browsers do not offer Ed25519
	datagramKey *ecdh.PrivateKey
}

func newKeys() (k Keys, err error) {
	if k.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err == nil {
		k.datagramKey, err = ecdh.X25519().GenerateKey(rand.Reader)
	}
	if err != nil {
		return k, fmt.Errorf("make a node's keys: %w", err)
	}
	return k, nil
}

// OpenKeys reads the keys in dir, or makes them if there is no such folder. So a node
// that has missed the answer to its request to join can make the same request again.
func OpenKeys(dir string) (Keys, error) {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return loadKeys(dir)
	}
	k, err := newKeys()
	if err != nil {
		return k, err
	}
	k.dir = dir
	return k, writeFolder(dir, nil, map[string]crypto.PrivateKey{nodeKeyFile: k.key, datagramKeyFile: k.datagramKey})
}

func loadKeys(dir string) (k Keys, err error) {
	k.dir = dir
	if k.key, err = readKey[*ecdsa.PrivateKey](dir, nodeKeyFile); err == nil {
		k.datagramKey, err = readKey[*ecdh.PrivateKey](dir, datagramKeyFile)
	}
	return k, err
}

// TLSKey returns the public key that the node's certificate is for, in PKIX form.
func (k Keys) TLSKey() []byte {
	der, _ := x509.MarshalPKIXPublicKey(k.key.Public()) // fails only for an unknown curve
	return der
}

// DatagramKey returns the public X25519 key that the roster lists for the node.
func (k Keys) DatagramKey() [32]byte { return [32]byte(k.datagramKey.PublicKey().Bytes()) }

// GatewaySecret returns the private half of DatagramKey, with which the node's gateway proves itself to clients.
func (k Keys) GatewaySecret() []byte { return k.datagramKey.Bytes() }

// SharedSecret returns the secret that only this node and the owner of the given datagram key can compute.
func (k Keys) SharedSecret(datagramKey [32]byte) ([]byte, error) {
	public, err := ecdh.X25519().NewPublicKey(datagramKey[:])
	if err != nil {
		return nil, err
	}
	return k.datagramKey.ECDH(public)
}

// Install puts the node's first certificate and its cluster's beside the keys, for [LoadIdentity].
func (k Keys) Install(trust *Trust, certificate []byte) error {
	if err := (&Identity{Keys: k, trust: trust}).Renew(certificate); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, filepath.Join(k.dir, authorityCertFile), encodeCertificate(trust.cert))
}
