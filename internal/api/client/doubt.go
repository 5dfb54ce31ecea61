package client

import (
	"errors"

	"connectrpc.com/connect"
)

// A refusal says that its own try changed nothing. It says nothing of an earlier try, whose answer may have been lost.

var (
	errUnreached = errors.New("no node can be reached")
	errDoubted   = errors.New("an earlier try of this order got no answer, and may have been carried out")
)

// MayHaveActed reports whether a try that failed with err may have changed something, or may yet.
func MayHaveActed(err error) bool {
	return connect.CodeOf(err) == connect.CodeUnavailable && !errors.Is(err, errUnreached) && !KeptOut(err) && !IsChallenge(err)
}

// Doubted reports whether err is the refusal of a repeat, after a try that may have acted. It keeps its code, but is not Refused.
func Doubted(err error) bool { return errors.Is(err, errDoubted) }

type doubted struct{ refusal error }

func (d doubted) Error() string { return Message(d.refusal) + "; " + errDoubted.Error() }
func (d doubted) Unwrap() error { return errDoubted }

// doubt returns a refusal like the one given, which is Doubted.
func doubt(refusal error) error {
	e := connect.NewError(connect.CodeOf(refusal), doubted{refusal})
	if was, ok := errors.AsType[*connect.Error](refusal); ok {
		for _, d := range was.Details() {
			e.AddDetail(d)
		}
	}
	return e
}

// changes reports whether a request could change anything.
func changes(request connect.AnyRequest) bool {
	switch q := request.Any().(type) {
	case interface{ GetConfirm() bool }:
		return q.GetConfirm()
	case interface{ GetPlan() bool }:
		return !q.GetPlan()
	}
	return !OnlyReads(request.Spec().Procedure)
}
