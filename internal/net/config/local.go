package config

import (
	"cmp"
	"errors"
	"path/filepath"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// LocalClientPath returns the file in which [WriteLocalCluster] puts an admin's settings.
func LocalClientPath(dir string) string { return filepath.Join(dir, "client.toml") }

// LocalNodePath returns the file in which [WriteLocalCluster] puts a node's settings.
func LocalNodePath(dir string, node cluster.Node) string {
	return filepath.Join(dir, strings.ReplaceAll(string(node), "/", "-"), "node.toml")
}

// WriteLocalCluster founds a cluster of whole sites on this machine. It fails if dir holds one already.
//
//	authority/           the cluster's key, for which the last node signs
//	client.toml          an admin's, listing the nodes in the order given
//	SITE-NAME/node.toml
//	SITE-NAME/identity/
//
// Unless told otherwise, a node keeps data/ and run/ beside its settings, and listens on Address and API alone.
func WriteLocalCluster(dir string, nodes []LocalNode) error {
	if len(nodes) == 0 {
		return errors.New("a cluster needs a site")
	}
	contacts := make([]cluster.Contact, len(nodes))
	for i, n := range nodes {
		contacts[i].Node = n.Name
	}
	_, err := cluster.NewRoster(contacts)
	if err != nil {
		return err
	}
	newcomers, last := make([]*Newcomer, len(nodes)), len(nodes)-1
	for i, n := range nodes {
		n.DataDir, n.RunDir = cmp.Or(n.DataDir, "data"), cmp.Or(n.RunDir, "run")
		n.Listen, n.APIListen = cmp.Or(n.Listen, n.Address), cmp.Or(n.APIListen, n.API)
		n.QEMUAccel = cmp.Or(n.QEMUAccel, "tcg") // so that the lab does the same on every machine
		if i == last {
			n.Authority = filepath.Join("..", authorityDir)
		}
		if newcomers[i], err = n.Prepare(LocalNodePath(dir, n.Name)); err != nil {
			return err
		}
	}
	client, err := Found(newcomers[last], newcomers...)
	if err != nil {
		return err
	}
	return save(LocalClientPath(dir), client)
}
