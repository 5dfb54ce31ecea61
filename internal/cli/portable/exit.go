package portable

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

// ExitCodes is for the help.
const ExitCodes = "Exit codes: 0 done, 1 failed, 2 bad usage, 3 refused, 4 cluster unreachable, 130 interrupted."

// The exit codes.
const (
	ExitFailed      = 1
	ExitUsage       = 2
	ExitRefused     = 3
	ExitUnreachable = 4
	ExitInterrupted = 130
)

// A runError is the error of a command whose arguments and flags Cobra accepted.
type runError struct{ error }

func (e runError) Unwrap() error { return e.error }

// Ran marks a command's error, if it has one, as not about usage.
func Ran(err error) error {
	if err == nil {
		return nil
	}
	return runError{err}
}

// An exitError chooses its own exit code.
type exitError struct {
	code int
	error
}

// Exitf returns an error that chooses its own exit code.
func Exitf(code int, format string, args ...any) error {
	return exitError{code, fmt.Errorf(format, args...)}
}

// inWords leaves out the code of the API's answer.
func inWords(err error) string {
	if answer, answered := errors.AsType[*connect.Error](err); answered && answer.Message() != "" {
		return strings.Replace(err.Error(), answer.Error(), client.Message(answer), 1)
	}
	return err.Error()
}

// report prints err as one line, and returns the exit code that stands for it.
func report(ctx context.Context, cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	code, text := ExitFailed, inWords(err)
	switch own, chosen := errors.AsType[exitError](err); {
	case chosen:
		code = own.code
	case !errors.As(err, new(runError)):
		code = ExitUsage
	case ctx.Err() != nil:
		code = ExitInterrupted
		if errors.Is(err, context.Canceled) {
			text = "interrupted"
		}
	case client.Refused(err):
		code = ExitRefused
	case connect.CodeOf(err) == connect.CodeUnavailable || client.Doubted(err):
		code = ExitUnreachable
	}
	if code == ExitUsage {
		text += fmt.Sprintf(" (see '%s --help')", cmd.CommandPath())
	}
	show.Line(cmd.ErrOrStderr(), "driftdesk: %s", strings.ReplaceAll(text, "\n", "; "))
	return code
}
