package portable

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// Takes checks that a command has exactly the named arguments.
func Takes(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("%s is missing", names[len(args)])
		case len(args) > len(names):
			return fmt.Errorf("unexpected argument %q", args[len(names)])
		}
		if i := slices.Index(args, ""); i >= 0 {
			return fmt.Errorf("%s is empty", names[i])
		}
		return nil
	}
}

// RequiredFlag adds a flag that must be given.
func RequiredFlag(cmd *cobra.Command, name, usage string) *string {
	value := cmd.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(cmd.MarkFlagRequired(name))
	return value
}

// ClientVariable names the client file, unless a flag does.
const ClientVariable = "DRIFTDESK_CLIENT"

// ClientFlag adds --client to cmd.
func ClientFlag(cmd *cobra.Command) (load func() (config.Client, error)) {
	path := cmd.Flags().String("client", "", "client settings `FILE` (default $"+ClientVariable+", or ~/.config/driftdesk/client.toml)")
	return func() (config.Client, error) { return LoadClient(cmp.Or(*path, os.Getenv(ClientVariable))) }
}

const clientAdvice = "name a client file with --client or $" + ClientVariable

// DefaultClientPath returns the client file that is used unless another is named.
func DefaultClientPath() (string, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", Exitf(ExitUsage, "%w: %s", err, clientAdvice)
	}
	return filepath.Join(dir, "driftdesk", "client.toml"), nil
}

// LoadClient reads a client file, or for an empty path the default one.
func LoadClient(path string) (config.Client, error) {
	if path != "" {
		return config.LoadClient(path)
	}
	path, err := DefaultClientPath()
	if err != nil {
		return config.Client{}, err
	}
	settings, err := config.LoadClient(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = Exitf(ExitUsage, "%s does not exist: %s", path, clientAdvice)
	}
	return settings, err
}
