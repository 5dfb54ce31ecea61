package pki

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// The files of an authority's folder and of an identity's. All are PEM, and keys are PKCS #8.
const (
	authorityCertFile = "authority.crt"
	authorityKeyFile  = "authority.key"
	nodeCertFile      = "node.crt"
	nodeKeyFile       = "node.key"
	datagramKeyFile   = "datagram.key"
)

const (
	certificateBlock = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
)

// writeFolder fails if dir exists, so that no key is ever overwritten.
func writeFolder(dir string, certs map[string]*x509.Certificate, keys map[string]crypto.PrivateKey) error {
	files := map[string][]byte{}
	for name, cert := range certs {
		files[name] = encodeCertificate(cert)
	}
	for name, key := range keys {
		text, err := encodeKey(key)
		if err != nil {
			return fmt.Errorf("encode %s: %w", name, err)
		}
		files[name] = text
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for name, data := range files {
		if err := vfs.WriteFile(vfs.OS, filepath.Join(dir, name), data); err != nil {
			return err
		}
	}
	return vfs.OS.SyncDir(filepath.Dir(dir))
}

func readCertificate(dir, name string) (*x509.Certificate, error) {
	return readFile(filepath.Join(dir, name), parseCertificate)
}

func readKey[K crypto.PrivateKey](dir, name string) (K, error) {
	return readFile(filepath.Join(dir, name), parseKey[K])
}

func readFile[T any](path string, parse func([]byte) (T, error)) (v T, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return v, err
	}
	if v, err = parse(text); err != nil {
		return v, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

func encodeCertificate(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: cert.Raw})
}

func encodeKey(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: der}), err
}

func parseCertificate(text []byte) (*x509.Certificate, error) {
	der, err := decodePEM(text, certificateBlock)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

func parseKey[K crypto.PrivateKey](text []byte) (key K, err error) {
	der, err := decodePEM(text, keyBlock)
	if err != nil {
		return key, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return key, err
	}
	key, ok := parsed.(K)
	if !ok {
		return key, fmt.Errorf("the key is of type %T, not %T", parsed, key)
	}
	return key, nil
}

func decodePEM(text []byte, kind string) ([]byte, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != kind {
		return nil, fmt.Errorf("expected a PEM block that starts with -----BEGIN %s-----", kind)
	}
	return block.Bytes, nil
}
