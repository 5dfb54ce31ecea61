package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

const (
	exitFailed      = 1
	exitUsage       = 2
	exitRefused     = 3
	exitUnreachable = 4
	exitInterrupted = 130
)

// A runError is the error of a command whose arguments and flags Cobra accepted.
type runError struct{ error }

func (e runError) Unwrap() error { return e.error }

// An exitError chooses its own exit code.
type exitError struct {
	code int
	error
}

func exitf(code int, format string, args ...any) error {
	return exitError{code, fmt.Errorf(format, args...)}
}

// inWords leaves out the code of the API's answer.
func inWords(err error) string {
	if answer, answered := errors.AsType[*connect.Error](err); answered && answer.Message() != "" {
		return strings.Replace(err.Error(), answer.Error(), answer.Message(), 1)
	}
	return err.Error()
}

// report prints err as one line, and returns the exit code that stands for it.
func report(ctx context.Context, cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	code, text := exitFailed, inWords(err)
	switch own, chosen := errors.AsType[exitError](err); {
	case chosen:
		code = own.code
	case !errors.As(err, new(runError)):
		code = exitUsage
	case ctx.Err() != nil:
		code = exitInterrupted
		if errors.Is(err, context.Canceled) {
			text = "interrupted"
		}
	case client.Refused(err):
		code = exitRefused
	case connect.CodeOf(err) == connect.CodeUnavailable:
		code = exitUnreachable
	}
	if code == exitUsage {
		text += fmt.Sprintf(" (see '%s --help')", cmd.CommandPath())
	}
	show.Line(cmd.ErrOrStderr(), "driftdesk: %s", strings.ReplaceAll(text, "\n", "; "))
	return code
}
