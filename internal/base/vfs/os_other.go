//go:build !linux

package vfs

import "errors"

// Identity is for a node's stores, and nodes run only on Linux.
func (osFile) Identity() (Identity, error) { return Identity{}, errors.ErrUnsupported }
