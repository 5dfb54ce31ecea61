//go:build !linux

package client

import "net"

// preferBBR leaves the system's choice: a user's calls are small.
func preferBBR(net.Conn) {}

// upload reports that nothing waits, so that only what arrives counts as life.
func (watched) upload() (taken uint64, queued bool) { return 0, false }
