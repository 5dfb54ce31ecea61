// Package fault gives the errors of the API their codes. A call fails with UNAVAILABLE exactly when repeating it may help.
package fault

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// ErrWhichUser refuses an order for a user's name that may by now be another person's.
var ErrWhichUser = errors.New("nothing shows who has that name now: add --same-user if it is that person, or --new-user if they have left")

// codes gives other packages' errors their codes. Connect makes any that is not listed UNKNOWN.
var codes = []struct {
	err  error
	code connect.Code
}{
	{directory.ErrNotFound, connect.CodeNotFound},
	{ledger.ErrDeleted, connect.CodeNotFound},
	{ledger.ErrContested, connect.CodeFailedPrecondition},
	{ledger.ErrUnchosen, connect.CodeFailedPrecondition},
	{ledger.ErrDisputed, connect.CodeFailedPrecondition},
	{ledger.ErrSuspected, connect.CodeFailedPrecondition},
	{ledger.ErrAnnounced, connect.CodeFailedPrecondition},
	{ledger.ErrUnsuspected, connect.CodeFailedPrecondition},
	{ledger.ErrNoRival, connect.CodeFailedPrecondition},
	{ledger.ErrNotDeleted, connect.CodeFailedPrecondition},
	{ledger.ErrExists, connect.CodeAlreadyExists},
	{ledger.ErrFull, connect.CodeResourceExhausted},
	{syscall.ENOSPC, connect.CodeResourceExhausted},
	{ledger.ErrLost, connect.CodeFailedPrecondition},
	{ledger.ErrNotLost, connect.CodeFailedPrecondition},
	{copies.ErrNoCheckpoint, connect.CodeDataLoss},
	{ledger.ErrCannotRun, connect.CodeFailedPrecondition},
	{ledger.ErrDraining, connect.CodeFailedPrecondition},
	{ledger.ErrTooNew, connect.CodeFailedPrecondition},
	{ledger.ErrTooFew, connect.CodeFailedPrecondition},
	{ledger.ErrHalted, connect.CodePermissionDenied},
	{ledger.ErrStoppedByOperator, connect.CodePermissionDenied},
	{ledger.ErrNotStopped, connect.CodeFailedPrecondition},
	{ledger.ErrAsleep, connect.CodeFailedPrecondition},
	{ledger.ErrCannotSleep, connect.CodeFailedPrecondition},
	{ledger.ErrShrinks, connect.CodeInvalidArgument},
	{ledger.ErrPinned, connect.CodeFailedPrecondition},
	{ledger.ErrOperatorMove, connect.CodeFailedPrecondition},
	{ledger.ErrOtherUser, connect.CodeFailedPrecondition},
	{ErrWhichUser, connect.CodeFailedPrecondition},
	{ledger.ErrOccupied, connect.CodeFailedPrecondition},
	{ledger.ErrTooManyMoves, connect.CodeResourceExhausted},
	{travel.ErrTooManyBookings, connect.CodeResourceExhausted},
	{ledger.ErrTooManyTokens, connect.CodeResourceExhausted},
	{roster.ErrBadToken, connect.CodeUnauthenticated},
	{roster.ErrInvalid, connect.CodeInvalidArgument},
	{roster.ErrTaken, connect.CodeAlreadyExists},
	{roster.ErrUnknown, connect.CodeNotFound},
	{ledger.ErrStranger, connect.CodePermissionDenied},
	{pki.ErrExpired, connect.CodeUnauthenticated},
	{pki.ErrRevoked, connect.CodeUnauthenticated},
	{machine.ErrReplaced, connect.CodeAborted},
	{machine.ErrDiskInUse, connect.CodeFailedPrecondition},
	{image.ErrWrongParent, connect.CodeInvalidArgument},
	{snapshots.ErrNameTaken, connect.CodeAlreadyExists},
	{snapshots.ErrTooMany, connect.CodeResourceExhausted},
	{snapshots.ErrTooLarge, connect.CodeResourceExhausted},
	{snapshots.ErrPledged, connect.CodeResourceExhausted},
	{snapshots.ErrDoesNotFit, connect.CodeResourceExhausted},
	{snapshots.ErrNoRoom, connect.CodeResourceExhausted},
	{snapshots.ErrChurned, connect.CodeResourceExhausted},
	{snapshots.ErrUnsure, connect.CodeUnavailable},
	{snapshots.ErrUnsteady, connect.CodeUnavailable},
	{ledger.ErrRollingBack, connect.CodeUnavailable},
	{ledger.ErrNotHere, connect.CodeUnavailable},
	{ledger.ErrBusy, connect.CodeUnavailable},
	{ledger.ErrStale, connect.CodeUnavailable},
	{ledger.ErrDegraded, connect.CodeUnavailable},
	{ledger.ErrUncertain, connect.CodeUnavailable},
	{loop.ErrStopped, connect.CodeUnavailable},
}

// Errorf makes an error that has a code.
func Errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// Invalid refuses a request that no repeat would mend.
func Invalid(format string, args ...any) error {
	return Errorf(connect.CodeInvalidArgument, format, args...)
}

// Unavailable fails a call that is worth repeating.
func Unavailable(format string, args ...any) error {
	return Errorf(connect.CodeUnavailable, format, args...)
}

// Coded gives err its code, unless it has one.
func Coded(err error) error {
	if err == nil || errors.As(err, new(*connect.Error)) {
		return err
	}
	if errors.As(err, new(*image.MissingError)) {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if refusal, ok := errors.AsType[*recovery.RefusalError](err); ok && refusal.Unheard {
		return connect.NewError(connect.CodeUnavailable, err)
	} else if ok {
		return connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if limit, ok := errors.AsType[*ledger.LimitError](err); ok {
		return Detailed(connect.CodeResourceExhausted, err, durationpb.New(limit.Wait))
	}
	if errors.Is(err, ledger.ErrOvertaken) || errors.Is(err, roster.ErrChanged) {
		return Detailed(connect.CodeFailedPrecondition, err, new(apiv1.Overtaken))
	}
	if errors.Is(err, directory.ErrRecoverable) {
		return Detailed(connect.CodeNotFound, err, new(apiv1.LostDesktop))
	}
	if errors.Is(err, directory.ErrUnreachable) {
		return TryAnother(Detailed(connect.CodeUnavailable, err, new(apiv1.SiteSilent)))
	}
	for _, c := range codes {
		if errors.Is(err, c.err) {
			return connect.NewError(c.code, err)
		}
	}
	return err
}

// Detailed gives err a code, and a detail that programs can read.
func Detailed(code connect.Code, err error, detail proto.Message) *connect.Error {
	failure := connect.NewError(code, err)
	if d, err := connect.NewErrorDetail(detail); err == nil {
		failure.AddDetail(d)
	}
	return failure
}

// TryAnother marks a failure that a node elsewhere may not have.
func TryAnother(err *connect.Error) error {
	err.Meta().Set(client.TryAnotherHeader, "1")
	return err
}

// Passing is Coded for an operation whose unlisted failures may pass by themselves.
func Passing(err error) error {
	if err = Coded(err); err != nil && connect.CodeOf(err) == connect.CodeUnknown {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// Interceptor passes every handler's error through Coded.
type Interceptor struct{}

// WrapUnary implements [connect.Interceptor].
func (Interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, Coded(err)
	}
}

// WrapStreamingHandler implements [connect.Interceptor].
func (Interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error { return Coded(next(ctx, conn)) }
}

// WrapStreamingClient implements [connect.Interceptor].
func (Interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
