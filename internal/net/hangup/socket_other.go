//go:build !linux

package hangup

import "net"

// Only Linux is asked about a socket. Elsewhere nothing is known until a read or a write fails.

// Seen is false.
func Seen(net.Conn) bool { return false }

// Ended is false.
func Ended(net.Conn) bool { return false }

// Queued is false.
func Queued(net.Listener) bool { return false }

// Unread is zero.
func Unread(net.Conn) int { return 0 }

// Undelivered is zero.
func Undelivered(net.Conn) int { return 0 }

// Delivered is true.
func Delivered(net.Conn) bool { return true }

// WasReset is false.
func WasReset(net.Conn) bool { return false }
