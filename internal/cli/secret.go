package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// clientOutFlag adds --out to a command that issues a client file. The function returns where to report that.
func clientOutFlag(cmd *cobra.Command) func(issue func() (config.Client, error)) (report io.Writer, err error) {
	path := requiredFlag(cmd, "out", "the `FILE` to make, which must not exist, or - for standard output")
	return func(issue func() (config.Client, error)) (io.Writer, error) {
		fill := func(w io.Writer) error {
			settings, err := issue()
			if err != nil {
				return err
			}
			if !pki.IsKey(settings.Token) {
				show.Line(cmd.ErrOrStderr(), "not every site is known to be upgraded, so this is a bearer token, which nodes see: replace it after the upgrade")
			}
			return toml.NewEncoder(w).Encode(settings)
		}
		if *path == "-" {
			return cmd.ErrOrStderr(), fill(cmd.OutOrStdout())
		}
		return cmd.OutOrStdout(), createSecret(*path, fill)
	}
}

// createSecret makes a new file that only its owner can read, before fill runs. It leaves none if anything fails.
func createSecret(path string, fill func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(f), f.Sync(), f.Close(), vfs.OS.SyncDir(filepath.Dir(path))); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// passphraseFlag adds --passphrase-file to cmd. Without it the function asks at the terminal, once for each prompt.
func passphraseFlag(cmd *cobra.Command) func(prompts ...string) (secret, error) {
	path := cmd.Flags().String("passphrase-file", "", "read the passphrase from the first line of `FILE` (default ask)")
	return func(prompts ...string) (passphrase secret, err error) {
		if *path != "" {
			f, err := os.Open(*path)
			if err != nil {
				return secret{}, err
			}
			defer f.Close()
			return firstLine(f)
		}
		for i, prompt := range prompts {
			typed, err := askSecret(cmd, prompt)
			if err != nil {
				return secret{}, err
			}
			if i > 0 && typed != passphrase.text {
				return secret{}, errors.New("the passphrases differ")
			}
			passphrase = secret{typed, typed}
		}
		return passphrase, nil
	}
}

// askSecret reads a line without echo. In raw mode Ctrl-C ends the read, where a signal would leave it waiting.
func askSecret(cmd *cobra.Command, prompt string) (string, error) {
	fd := int(os.Stdin.Fd())
	state, err := term.MakeRaw(fd)
	if err != nil {
		return "", exitf(exitUsage, "there is no terminal to ask for the passphrase at: give --passphrase-file")
	}
	typed, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, cmd.ErrOrStderr()}, "").ReadPassword(prompt)
	if errors.Is(err, io.EOF) {
		err = exitf(exitInterrupted, "interrupted")
	}
	return typed, errors.Join(err, term.Restore(fd, state))
}

// A secret is a line as its user would type it, and as its file has it. Backups of cf2d4c0 are encrypted with the latter.
type secret struct{ text, raw string }

// firstLine reads a secret, which need not end in a newline, and may begin with a byte order mark.
func firstLine(r io.Reader) (secret, error) {
	const most = 4 << 10
	raw, err := io.ReadAll(io.LimitReader(r, most))
	text, _, undecodable := transform.Bytes(unicode.BOMOverride(transform.Nop), raw)
	first := func(b []byte) string {
		line, _, _ := strings.Cut(string(b), "\n")
		return strings.TrimSuffix(line, "\r")
	}
	return secret{first(text), first(raw)}, errors.Join(err, undecodable)
}
