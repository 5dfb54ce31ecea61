// Package nbd speaks the Network Block Device protocol: fixed newstyle negotiation,
// and structured replies to reads. It has a server, and a client that outlives its connections.
package nbd

import (
	"context"
	"errors"
	"syscall"
)

// A Device is a disk. It is safe for concurrent use, and takes any alignment.
//
// Every change is durable on return, so flush and FUA need nothing more. After an error,
// any part of a change may have been made. No method keeps p after it returns.
type Device interface {
	// Size returns the disk's length in bytes, which never changes.
	Size() int64

	// ReadAt sets every byte of p, which may hold another disk's data until then.
	ReadAt(ctx context.Context, p []byte, off int64) error

	WriteAt(ctx context.Context, p []byte, off int64) error

	// Zero makes a range read as zeros. It serves both trim and write zeroes.
	Zero(ctx context.Context, off, length int64) error
}

// ErrDisconnect makes the server drop the connection without answering, so that the client sends
// its request again elsewhere. It may come from a Device or from the function that opens one.
var ErrDisconnect = errors.New("nbd: the disk is no longer served here")

// ErrClosed is the error of requests to a Client that has been closed.
var ErrClosed = errors.New("nbd: client is closed")

// Permanent marks an error of a dial, or of the connection during negotiation, after which
// a Client does not dial again.
func Permanent(err error) error { return permanentError{err} }

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// errno returns the nearest of the errors that the protocol allows. Its numbers are Linux's.
func errno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	switch e, _ := errors.AsType[syscall.Errno](err); e {
	case syscall.EPERM, syscall.ENOMEM, syscall.EINVAL, syscall.ENOSPC, syscall.ESHUTDOWN:
		return e
	case syscall.EROFS:
		return syscall.EPERM
	case syscall.EDQUOT, syscall.EFBIG:
		return syscall.ENOSPC
	default:
		return syscall.EIO
	}
}

// within reports whether a range lies inside a disk of the given size.
func within(size, off, length int64) bool {
	return off >= 0 && length >= 0 && off <= size-length
}
