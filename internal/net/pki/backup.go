package pki

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
)

const (
	// MinPassphrase is the length of the shortest passphrase for a backup.
	MinPassphrase = 12

	maxBackup = 16 << 10
)

// Backup writes the authority as an age file under a passphrase. It holds the certificate and then the key, in PEM.
func (a *Authority) Backup(w io.Writer, passphrase string) error {
	if len(passphrase) < MinPassphrase {
		return fmt.Errorf("the passphrase must have at least %d characters", MinPassphrase)
	}
	key, err := encodeKey(a.key)
	if err != nil {
		return err
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return err
	}
	sealed, err := age.Encrypt(w, recipient)
	if err != nil {
		return err
	}
	_, err = sealed.Write(append(encodeCertificate(a.trust.cert), key...))
	return errors.Join(err, sealed.Close())
}

// RestoreAuthority reads what [Authority.Backup] wrote.
func RestoreAuthority(r io.Reader, spellings ...string) (*Authority, error) {
	var identities []age.Identity
	for _, passphrase := range spellings {
		identity, err := age.NewScryptIdentity(passphrase)
		if err != nil {
			return nil, err
		}
		identities = append(identities, identity)
	}
	var text []byte
	opened, err := age.Decrypt(io.LimitReader(r, maxBackup), identities...)
	if err == nil {
		text, err = io.ReadAll(opened)
	}
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, errors.New("the passphrase is wrong")
	} else if err != nil {
		return nil, fmt.Errorf("the backup is damaged, or is not one: %w", err)
	}
	_, key := pem.Decode(text)
	return parseAuthority(text, key)
}
