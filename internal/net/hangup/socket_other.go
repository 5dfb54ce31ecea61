//go:build !linux

package hangup

import "net"

// Only Linux is asked about a socket. Elsewhere nothing is known until a read or a write fails.

// Seen is false.
func Seen(net.Conn) bool { return false }

// Unread is false.
func Unread(net.Conn) bool { return false }

// WasReset is false.
func WasReset(net.Conn) bool { return false }
