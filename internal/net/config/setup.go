package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// firstAdminLife is how long the credential that a cluster starts with lasts.
const firstAdminLife = 365 * 24 * time.Hour

// A LocalNode is a node that is being set up on this machine. Its zero settings take [Load]'s defaults.
type LocalNode struct {
	Node
	Address string // host and port for other nodes
	API     string // host and port for clients

	// Earlier means that it may run the release before, which takes only bearer tokens.
	Earlier bool
}

// A Newcomer is a node that has its keys, and has yet to be given a cluster.
type Newcomer struct {
	roster.Applicant
	settings Node // as they will be written
	path     string
	keysDir  string
	keys     pki.Keys
	earlier  bool
}

// Prepare makes the keys of a node whose settings will be at path, or finds those of an earlier try.
// It refuses a place that has another node's settings or data, or that is inside the data folder.
func (n LocalNode) Prepare(path string) (*Newcomer, error) {
	dir := filepath.Dir(path)
	dataDir, keysDir := inFolder(dir, cmp.Or(n.DataDir, DefaultDataDir)), inFolder(dir, cmp.Or(n.Identity, identityDir))
	for _, old := range []string{path, filepath.Join(dataDir, "ledger")} {
		if _, err := os.Stat(old); err == nil {
			return nil, fmt.Errorf("%s: %w: this machine has been a node, and must be cleared of its settings, keys and data first", old, fs.ErrExist)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	contact := cluster.Contact{Node: n.Name, Address: n.Address, API: n.API}
	if err := roster.CheckContact(contact); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if vfs.Within(dir, dataDir) || vfs.Within(keysDir, dataDir) {
		return nil, fmt.Errorf("the keys in %s would lie inside the data folder %s, and go whenever that is emptied: give --data-dir %s", dir, dataDir, filepath.Join(dataDir, "data"))
	}
	keys, err := pki.OpenKeys(keysDir)
	if err != nil {
		return nil, err
	}
	contact.DatagramKey = keys.DatagramKey()
	return &Newcomer{roster.Applicant{Contact: contact, TLSKey: keys.TLSKey()}, n.Node, path, keysDir, keys, n.Earlier}, nil
}

// Install writes what a cluster has granted, and last the settings. The node can then be run.
func (n *Newcomer) Install(trust *pki.Trust, grant roster.Grant) error {
	if err := n.keys.Install(trust, grant.Certificate); err != nil {
		return err
	}
	if err := roster.Write(n.keysDir, grant.Entries); err != nil {
		return err
	}
	return save(n.path, n.settings)
}

// AuthorityPath returns the folder in which the node looks for the cluster's key.
func (n *Newcomer) AuthorityPath() string {
	return inFolder(filepath.Dir(n.path), cmp.Or(n.settings.Authority, authorityDir))
}

// Found makes a new cluster of some nodes, gives its key to one of them, and returns the settings of an operator named admin.
func Found(signer *Newcomer, nodes ...*Newcomer) (Client, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return Client{}, err
	}
	client := Client{Authority: authority.Trust()}
	issue := authority.NewOperatorToken
	if signer.earlier {
		issue = authority.Token
	}
	if client.Token, err = issue(pki.Operator{Name: "admin", Role: pki.Admin, Expires: time.Now().Add(firstAdminLife)}); err != nil {
		return Client{}, err
	}
	admin, err := client.Authority.VerifyToken(client.Token)
	if err != nil {
		return Client{}, err
	}
	if err := authority.Save(signer.AuthorityPath()); err != nil {
		return Client{}, err
	}
	applicants := make([]roster.Applicant, len(nodes))
	for i, n := range nodes {
		applicants[i], client.API = n.Applicant, append(client.API, n.API)
	}
	grant := roster.Grant{Entries: roster.Found(authority, applicants, signer.Node, admin)}
	for _, n := range nodes {
		if grant.Certificate, err = authority.Certify(n.Node, n.TLSKey, time.Now()); err != nil {
			return Client{}, err
		}
		if err := n.Install(client.Authority, grant); err != nil {
			return Client{}, err
		}
	}
	return client, nil
}
