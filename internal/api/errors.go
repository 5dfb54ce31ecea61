package api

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
	{errWhichUser, connect.CodeFailedPrecondition},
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
	{machine.ErrDiskInUse, connect.CodeFailedPrecondition},
	{image.ErrWrongParent, connect.CodeInvalidArgument},
	{snapshots.ErrNameTaken, connect.CodeAlreadyExists},
	{snapshots.ErrTooMany, connect.CodeResourceExhausted},
	{snapshots.ErrTooLarge, connect.CodeResourceExhausted},
	{snapshots.ErrPledged, connect.CodeResourceExhausted},
	{snapshots.ErrNoRoom, connect.CodeResourceExhausted},
	{snapshots.ErrUnsteady, connect.CodeUnavailable},
	{ledger.ErrRollingBack, connect.CodeUnavailable},
	{ledger.ErrNotHere, connect.CodeUnavailable},
	{ledger.ErrBusy, connect.CodeUnavailable},
	{ledger.ErrStale, connect.CodeUnavailable},
	{ledger.ErrDegraded, connect.CodeUnavailable},
	{ledger.ErrUncertain, connect.CodeUnavailable},
	{loop.ErrStopped, connect.CodeUnavailable},
}

func errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

func invalid(format string, args ...any) error {
	return errorf(connect.CodeInvalidArgument, format, args...)
}

func unavailable(format string, args ...any) error {
	return errorf(connect.CodeUnavailable, format, args...)
}

// coded gives err its code, unless it has one.
func coded(err error) error {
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
		return detailed(connect.CodeResourceExhausted, err, durationpb.New(limit.Wait))
	}
	if errors.Is(err, ledger.ErrOvertaken) || errors.Is(err, roster.ErrChanged) {
		return detailed(connect.CodeFailedPrecondition, err, new(apiv1.Overtaken))
	}
	if errors.Is(err, directory.ErrRecoverable) {
		return detailed(connect.CodeNotFound, err, new(apiv1.LostDesktop))
	}
	if errors.Is(err, directory.ErrUnreachable) {
		return tryAnother(detailed(connect.CodeUnavailable, err, new(apiv1.SiteSilent)))
	}
	for _, c := range codes {
		if errors.Is(err, c.err) {
			return connect.NewError(c.code, err)
		}
	}
	return err
}

func detailed(code connect.Code, err error, detail proto.Message) *connect.Error {
	failure := connect.NewError(code, err)
	if d, err := connect.NewErrorDetail(detail); err == nil {
		failure.AddDetail(d)
	}
	return failure
}

// tryAnother marks a failure that a node elsewhere may not have.
func tryAnother(err *connect.Error) error {
	err.Meta().Set(client.TryAnotherHeader, "1")
	return err
}

// passing is coded for an operation whose unlisted failures may pass by themselves.
func passing(err error) error {
	if err = coded(err); err != nil && connect.CodeOf(err) == connect.CodeUnknown {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// coder passes every handler's error through coded.
type coder struct{}

func (coder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		return response, coded(err)
	}
}

func (coder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error { return coded(next(ctx, conn)) }
}

func (coder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
