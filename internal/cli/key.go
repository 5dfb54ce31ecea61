package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

func newKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "key", Short: "Back up, restore and use the cluster's key, on a node's own machine"}
	cmd.AddCommand(newKeyBackupCommand(), newKeyRestoreCommand(), newKeyAdminCommand())
	return cmd
}

// withKey makes cmd a command that needs the cluster's key to be on this machine.
func withKey(cmd *cobra.Command, run func(node config.Node, key *pki.Authority, args []string) error) *cobra.Command {
	path := nodeFileFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		node, err := config.Load(*path)
		if err != nil {
			return err
		}
		key, err := pki.LoadAuthority(node.Authority)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s %w: run this on a signer, which 'driftdesk roster list' shows", node.Name, roster.ErrNoKey)
		} else if err != nil {
			return err
		}
		return run(node, key, args)
	}
	return cmd
}

func newKeyBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup --out FILE",
		Short: "Write the cluster's key to a file, encrypted with a passphrase",
		Long: `Write the cluster's key to a file, encrypted with a passphrase. The key never changes, so once is enough.

Keep the file away from the cluster. Without the key no node can join or be removed, and certificates run out.`,
		Example: "  driftdesk key backup --out cluster-key.age",
		Args:    takes(),
	}
	out, ask := requiredFlag(cmd, "out", "the `FILE` to make, which must not exist"), passphraseFlag(cmd)
	return withKey(cmd, func(_ config.Node, key *pki.Authority, _ []string) error {
		passphrase, err := ask("Passphrase: ", "Again: ")
		if err != nil {
			return err
		}
		if err := createSecret(*out, func(w io.Writer) error { return key.Backup(w, passphrase.text) }); err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "the key of cluster %s is in %s", key.Trust().Fingerprint(), *out)
		return nil
	})
}

func newKeyRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "restore FILE",
		Short:   "Put the cluster's key on this node, which makes it a signer",
		Long:    "Put the cluster's key on this node, which makes it a signer within a few seconds. Its daemon need not be restarted.",
		Example: "  driftdesk key restore cluster-key.age",
		Args:    takes("FILE"),
	}
	path, ask := nodeFileFlag(cmd), passphraseFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		node, err := config.Load(*path)
		if err != nil {
			return err
		}
		identity, err := pki.LoadIdentity(node.Identity)
		if err != nil {
			return err
		}
		backup, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer backup.Close()
		passphrase, err := ask("Passphrase: ")
		if err != nil {
			return err
		}
		key, err := pki.RestoreAuthority(backup, slices.Compact([]string{passphrase.text, passphrase.raw})...)
		if err != nil {
			return err
		}
		if theirs, ours := key.Trust().Fingerprint(), identity.Trust().Fingerprint(); theirs != ours {
			return fmt.Errorf("the key is that of cluster %s, and %s is a node of cluster %s", theirs, node.Name, ours)
		}
		if err := key.Save(node.Authority); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s is there already, and a key is never overwritten", node.Authority)
		} else if err != nil {
			return err
		}
		if err := giveAway(node.Authority, node.Identity); err != nil {
			return fmt.Errorf("the daemon may be unable to read the key: %w", err)
		}
		show.Line(cmd.OutOrStdout(), "%s is a signer for as long as the key is in %s", node.Name, node.Authority)
		return nil
	}
	return cmd
}

// giveAway hands a folder and its files to the owner of another, since this command may be root's when the daemon is not.
func giveAway(dir, like string) error {
	var owner unix.Stat_t
	if err := unix.Stat(like, &owner); err != nil {
		return err
	}
	files, err := os.ReadDir(dir)
	for _, file := range files {
		err = errors.Join(err, os.Lchown(filepath.Join(dir, file.Name()), int(owner.Uid), -1))
	}
	return errors.Join(err, os.Lchown(dir, int(owner.Uid), -1))
}

func newKeyAdminCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "admin NAME --out FILE",
		Short:   "Issue an admin's credential with the key alone, when no admin is left",
		Long:    "Issue an admin's credential with the key alone, when every admin's is lost or has ended. This node's daemon must be running.",
		Example: "  driftdesk key admin ana --out ana.toml",
		Args:    takes("NAME"),
	}
	issue := credentialFlags(cmd)
	return withKey(cmd, func(node config.Node, key *pki.Authority, args []string) error {
		token, err := key.Token(pki.Operator{Name: "cluster-key", Role: pki.Admin, Expires: time.Now().Add(time.Minute)})
		if err != nil {
			return err
		}
		api := client.New(config.Client{API: []string{node.APIListen}, Authority: key.Trust(), Token: token})
		defer api.Close()
		return issue(api, args[0], pki.Admin)
	})
}
