package pki

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A join token is, after the prefix and in URL-safe base64:
//
//	fingerprint:20  expires:4  NODE SP BY "#" CREDENTIAL SP ADDRESS  seal:16
//
// The seal is an HMAC of the rest and of the signer's name, under a key derived from the cluster's.
const (
	invitationPrefix = "ddj1_"
	invitationHead   = len(Fingerprint{}) + expirySize
	sealSize         = 16
	maxInvitation    = 1024
)

// ErrOtherCluster means that a node is not of the cluster that a join token is for.
var ErrOtherCluster = errors.New("the node is of another cluster than the token")

// An Invitation lets one machine join a cluster under one name. A name can be
// taken only once, and only the signer that made the token takes it, so it works once.
type Invitation struct {
	Cluster Fingerprint
	Node    cluster.Node
	By      string    // the operator
	Address string    // of the signer's API
	Expires time.Time // kept to the second

	Credential CredentialID // with which the operator asked for it
}

// Invite returns a join token that only the given signer will accept. It sets the invitation's Cluster.
func (a *Authority) Invite(signer cluster.Node, i Invitation) string {
	fingerprint := a.trust.Fingerprint()
	body := fmt.Appendf(appendExpiry(fingerprint[:], i.Expires), "%s %s#%s %s", i.Node, i.By, i.Credential, i.Address)
	key := hmac.New(sha256.New, a.key.Seed())
	key.Write([]byte("driftdesk invitation " + signer))
	seal := hmac.New(sha256.New, key.Sum(nil))
	seal.Write(body)
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(append(body, seal.Sum(nil)[:sealSize]...))
}

// CheckInvitation returns what a token says, if this signer made it. The caller checks its expiry.
func (a *Authority) CheckInvitation(signer cluster.Node, token string) (Invitation, error) {
	i, err := ParseInvitation(token)
	if err == nil && !hmac.Equal([]byte(token), []byte(a.Invite(signer, i))) {
		return Invitation{}, fmt.Errorf("the join token was not made by %s on its present release, or was changed when it was copied", signer)
	}
	return i, err
}

// ParseInvitation returns what a join token claims. Anyone can make one that parses.
func ParseInvitation(token string) (Invitation, error) {
	malformed := errors.New("the join token is malformed: it starts with " + invitationPrefix + ", and may have been cut short when it was copied")
	text, ok := strings.CutPrefix(token, invitationPrefix)
	if !ok || len(text) > maxInvitation {
		return Invitation{}, malformed
	}
	body, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(body) < invitationHead+sealSize {
		return Invitation{}, malformed
	}
	words := strings.Split(string(body[invitationHead:len(body)-sealSize]), " ")
	if len(words) != 3 || cluster.CheckNode(cluster.Node(words[0])) != nil || cluster.CheckAddress("address", words[2]) != nil {
		return Invitation{}, malformed
	}
	expires := binary.BigEndian.Uint32(body[invitationHead-expirySize:])
	by, credential, _ := strings.Cut(words[1], "#")
	return Invitation{Fingerprint(body), cluster.Node(words[0]), by, words[2], time.Unix(int64(expires), 0), CredentialID(credential)}, nil
}

// FetchTrust gets the certificate of the invitation's cluster from its signer, and sends nothing.
// The certificate is public, so this proves nothing about who sent it. Connections made with the Trust do.
func (i Invitation) FetchTrust(ctx context.Context) (*Trust, error) {
	dialer := tls.Dialer{Config: &tls.Config{MinVersion: tls.VersionTLS13, ServerName: ServerName, InsecureSkipVerify: true}}
	conn, err := dialer.DialContext(ctx, "tcp", i.Address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for _, cert := range conn.(*tls.Conn).ConnectionState().PeerCertificates {
		if trust := newTrust(cert); trust.Fingerprint() == i.Cluster {
			return trust, nil
		}
	}
	return nil, fmt.Errorf("%s: %w", i.Address, ErrOtherCluster)
}
