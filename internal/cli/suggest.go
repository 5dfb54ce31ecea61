package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/agnivade/levenshtein"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/driftdesk/driftdesk/internal/api/client"
)

const maxSuggestions = 3

// suggest adds to an error the known words that are nearest to the one typed, if any is near and it is not one itself.
func suggest(err error, typed string, known []string) error {
	if slices.Contains(known, typed) {
		return err
	}
	var nearest []string
	least := min(len(strings.TrimLeft(typed, "-"))/2, 2)
	for _, word := range known {
		switch d := distance(strings.ToLower(typed), strings.ToLower(word)); {
		case d < least:
			nearest, least = []string{word}, d
		case d == least && len(nearest) < maxSuggestions:
			nearest = append(nearest, word)
		}
	}
	if len(nearest) == 0 {
		return err
	}
	return suggestion(err, nearest...)
}

// distance counts slips of the fingers. Two letters that have changed places are one.
func distance(a, b string) int {
	d := levenshtein.ComputeDistance(a, b)
	if d == 2 && slices.Equal(slices.Sorted(slices.Values([]rune(a))), slices.Sorted(slices.Values([]rune(b)))) {
		return 1
	}
	return d
}

func suggestion(err error, words ...string) error {
	return fmt.Errorf("%w; did you mean %s?", err, strings.Join(words, " or "))
}

// synonymousCommands maps what other tools call a command to what it may be called here.
var synonymousCommands = map[string]string{"ls": "list", "rm": "delete", "remove": "delete", "delete": "rm", "info": "show", "migrate": "move"}

// suggestCommand wraps a check of arguments, for a command that has subcommands.
func suggestCommand(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		err := check(cmd, args)
		if err == nil || len(args) == 0 {
			return err
		}
		if meant := synonymousCommands[args[0]]; slices.Contains(subcommands(cmd), meant) {
			return suggestion(err, meant)
		}
		return suggest(err, args[0], subcommands(cmd))
	}
}

func subcommands(cmd *cobra.Command) (names []string) {
	for _, sub := range cmd.Commands() {
		if sub.IsAvailableCommand() {
			names = append(names, sub.Name())
		}
	}
	return names
}

// suggestFlag handles a command's error in parsing its flags. The flags of a mistyped subcommand are unknown too, and then that is the error.
func suggestFlag(cmd *cobra.Command, err error) error {
	unknown, ok := errors.AsType[*pflag.NotExistError](err)
	if !ok {
		return err
	}
	if args := cmd.Flags().Args(); len(args) > 0 && cmd.HasSubCommands() && argumentOf(cmd, 0) == "" {
		return cmp.Or(cmd.ValidateArgs(args), err)
	}
	var known []string
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { known = append(known, "--"+flag.Name) })
	return suggest(err, "--"+unknown.GetSpecifiedName(), known)
}

// suggestNames looks for what was meant by the names in a command line, if the cluster did not find one of them.
func suggestNames(cmd *cobra.Command, args []string, err error) error {
	if connect.CodeOf(err) != connect.CodeNotFound || client.Recoverable(err) {
		return err
	}
	for i, arg := range args {
		kind := argumentOf(cmd, i)
		if kind == "DESKTOP" {
			kind += "|DELETED" // whose names are not mistyped
		}
		known := kind.names(cmd)
		if i == 0 {
			known = append(known, subcommands(cmd)...)
		}
		err = suggest(err, arg, known)
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if p := valueOf(flag); p != "USER" { // which may be a new one
			err = suggest(err, flag.Value.String(), p.names(cmd))
		}
	})
	return err
}
