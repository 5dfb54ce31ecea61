package memory

import "github.com/driftdesk/driftdesk/internal/base/page"

// A Tracker finds the pages that a guest writes, with no help from the guest.
// It is safe for concurrent use.
type Tracker interface {
	// Scan returns, ascending, the pages that the guest may have written since the last
	// Scan or Reset. A write that races it shows now or next time. After an error,
	// any page may have been written.
	Scan() ([]page.Number, error)

	// Peek is Scan for a freeze. It may take less time, and the next Scan may report its pages again.
	Peek() ([]page.Number, error)

	// Visit is Region.Visit, but such that any difference from what use has read shows in a later Scan,
	// even if the page changes meanwhile. What it reads is at least as new as the last Scan.
	Visit(first page.Number, count int, use func([]byte)) error

	// Read is to Region.Read what Visit is to Region.Visit.
	Read(first page.Number, dst []byte) error

	// Reset takes the region as it is now as clean. Its cost grows with the region, so it is
	// for a guest that has never run, once the daemon has filled its memory, and not for a freeze.
	Reset() error

	// Wrote declares whole pages that the daemon has written, zeroed or found changed since Reset,
	// so that Visit reads them as they are, and Scan need not report them.
	Wrote(first page.Number, content []byte)
}
