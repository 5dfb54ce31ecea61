package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// newcomerFlags adds the flags that describe a new node. The function makes its keys.
func newcomerFlags(cmd *cobra.Command) (path *string, prepare func(cluster.Node) (*config.Newcomer, error)) {
	var n config.LocalNode
	flags := cmd.Flags()
	path = nodeFileFlag(cmd)
	addresses := addressFlags(cmd)
	bind := flags.String("bind", "", "listen only on this `IP` (default all)")
	flags.StringVar(&n.DataDir, "data-dir", config.DefaultDataDir, "the `FOLDER` for disks and the ledger")
	flags.StringVar(&n.RunDir, "run-dir", config.DefaultRunDir, "a `FOLDER` that a reboot empties")
	flags.TextVar(&n.UplinkMbit, "uplink-mbit", config.Mbit(config.DefaultUplinkMbit), "the `RATE` of the site's uplink, each way")
	flags.TextVar(&n.DownlinkMbit, "downlink-mbit", config.Mbit(0), "its `RATE` into the site, if that differs")
	return path, func(name cluster.Node) (_ *config.Newcomer, err error) {
		n.Name = name
		n.Address, n.API = addresses()
		if err := cmp.Or(roster.CheckContact(cluster.Contact{Node: name, Address: n.Address, API: n.API}), config.CheckUplink(n.UplinkMbit), config.CheckDownlink(n.DownlinkMbit)); err != nil {
			return nil, exitf(exitUsage, "%w", err)
		}
		_, port := splitAddress(n.Address, config.DefaultPort)
		_, apiPort := splitAddress(n.API, config.DefaultAPIPort)
		n.Listen, n.APIListen = net.JoinHostPort(*bind, port), net.JoinHostPort(*bind, apiPort)
		if *bind != "" && net.ParseIP(*bind) == nil {
			return nil, exitf(exitUsage, "--bind %.80q is not an IP address", *bind)
		}
		for _, dir := range []*string{&n.DataDir, &n.RunDir} {
			if *dir, err = filepath.Abs(*dir); err != nil {
				return nil, err
			}
		}
		return n.Prepare(*path)
	}
}

// addressFlags adds the flags that say where a node is reached. The function returns both with their ports.
func addressFlags(cmd *cobra.Command) func() (address, api string) {
	address := requiredFlag(cmd, "address", fmt.Sprintf("`HOST[:PORT]` at which other nodes reach the node, by default on port %d", config.DefaultPort))
	api := cmd.Flags().String("api", "", fmt.Sprintf("`HOST[:PORT]` at which clients reach it (default the same host, on port %d)", config.DefaultAPIPort))
	return func() (string, string) {
		host, port := splitAddress(*address, config.DefaultPort)
		return net.JoinHostPort(host, port), net.JoinHostPort(splitAddress(cmp.Or(*api, host), config.DefaultAPIPort))
	}
}

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init SITE/NAME --address HOST",
		Short: "Make a new cluster, with this machine as its first node",
		Long: `Make a new cluster, with this machine as its first node.

It writes the node's settings and keys, the cluster's key, and a client file for an operator named admin.
Then start the node, and add others with 'driftdesk invite'. A site can run desktops once it has three.`,
		Example: "  driftdesk init downtown/1 --address 10.1.0.11",
		Args:    takes("SITE/NAME"),
	}
	path, prepare := newcomerFlags(cmd)
	clientPath := cmd.Flags().String("client", "", "the admin's `FILE` to make (default $"+clientVariable+", or ~/.config/driftdesk/client.toml)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		node, err := prepare(cluster.Node(args[0]))
		if err != nil {
			return err
		}
		out := cmp.Or(*clientPath, os.Getenv(clientVariable))
		if out == "" {
			if out, err = portable.DefaultClientPath(); err != nil {
				return err
			}
		}
		if err := os.MkdirAll(filepath.Dir(out), 0o700); err != nil {
			return err
		}
		var admin config.Client
		err = createSecret(out, func(w io.Writer) (err error) {
			if admin, err = config.Found(node, node); err != nil {
				return err
			}
			return toml.NewEncoder(w).Encode(admin)
		})
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%w: it is another cluster's, so move it away first", err)
		} else if err != nil {
			return err
		}
		w := cmd.OutOrStdout()
		show.Line(w, "made cluster %s, whose key is in %s", admin.Authority.Fingerprint(), node.AuthorityPath())
		show.Line(w, "the credential of operator admin is in %s", out)
		show.Line(w, "next, start this node:  %s", howToStart(*path))
		show.Line(w, "back up the key:        driftdesk key backup --config %s --out FILE", *path)
		show.Line(w, "and add two more:       driftdesk invite %s/NAME", node.Node.Site())
		return nil
	}
	return cmd
}

func newInviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite SITE/NAME",
		Short: "Print a token with which one machine can join",
		Long: `Print a token with which one machine can join, under this name. The site may be new.

The token works once. Until then keep it as you would a password.`,
		Example: `  driftdesk invite downtown/2
  driftdesk invite airport/1 --for 48h | ssh airport1 driftdesk join - --address 10.2.0.11`,
		Args: takes("SITE/NAME"),
	}
	life := lifeFlag(cmd, time.Hour, "how long the token lasts, up to a week")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.InviteNode(cmd.Context(), &apiv1.InviteNodeRequest{Node: args[0], Life: durationpb.New(*life)})
		if err != nil {
			return err
		}
		show.Line(cmd.ErrOrStderr(), "before %s, run this on the new machine: driftdesk join TOKEN --address HOST", show.Time(answer.GetExpires()))
		show.Line(cmd.OutOrStdout(), "%s", answer.GetToken())
		return nil
	})
}

func newJoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join TOKEN --address HOST",
		Short: "Make this machine a node of a cluster",
		Long: `Make this machine a node of a cluster, with a token from 'driftdesk invite', or - to read one from standard input.

It makes the node's keys, which never leave this machine, and checks the cluster against the token.
If it fails, it can be repeated.`,
		Example: "  driftdesk join ddj1_... --address 10.1.0.12",
		Args:    takes("TOKEN"),
	}
	path, prepare := newcomerFlags(cmd)
	patience := patienceFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		token := args[0]
		if token == "-" {
			line, err := firstLine(cmd.InOrStdin())
			if err != nil {
				return err
			}
			token = line.text
		}
		token = strings.TrimSpace(token)
		invitation, err := pki.ParseInvitation(token)
		if err != nil {
			return exitf(exitUsage, "%w", err)
		}
		node, err := prepare(invitation.Node)
		if err != nil {
			return err
		}
		if err := client.Join(cmd.Context(), token, node, *patience); err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "joined cluster %s as %s", invitation.Cluster, invitation.Node)
		show.Line(cmd.OutOrStdout(), "next, start this node:  %s", howToStart(*path))
		return nil
	}
	return cmd
}

func howToStart(path string) string {
	if path == config.DefaultNodePath {
		return "systemctl start driftdesk, or without the package, driftdesk node"
	}
	return "driftdesk node --config " + path
}
