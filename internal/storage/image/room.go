package image

import (
	"fmt"
	"syscall"
)

// ErrNoRoom stops a new layer before it takes the space that desktops' writes need.
var ErrNoRoom = fmt.Errorf("the layer would leave this node too little free disk: %w", syscall.ENOSPC)

// ErrTooLarge is ErrNoRoom before the layer is begun, so that the space which standbys would give up has been counted.
var ErrTooLarge = fmt.Errorf("%w", ErrNoRoom)

// A Room reports whether the node can spare so many more bytes for layers. It may count space that it would free for them.
// It is asked about zero bytes as a layer grows, and must then count only what is free.
type Room func(bytes int64) bool

// Limit has the library ask before it adds to a new layer. It is called before the library is used.
func (l *Library) Limit(room Room) { l.room = room }

// HasRoom reports whether the node has any disk to spare.
func (l *Library) HasRoom() bool { return l.room.errIfLacking(0) == nil }

func (r Room) errIfLacking(bytes int64) error {
	switch {
	case r == nil || r(bytes):
		return nil
	case bytes > 0:
		return ErrTooLarge
	}
	return ErrNoRoom
}
