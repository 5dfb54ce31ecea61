// Package chans has the two non-blocking operations on channels that carry no values.
package chans

// Closed reports whether c has been closed.
func Closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Signal wakes the reader of a buffered channel, unless it is already due to wake.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
