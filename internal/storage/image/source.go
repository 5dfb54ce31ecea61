package image

import "github.com/driftdesk/driftdesk/internal/storage/image/source"

type (
	// A Source is a raw or qcow2 disk to import.
	Source = source.Source
	// An Extent is a run of a Source's data.
	Extent = source.Extent
)

// OpenSource opens a raw or qcow2 file, whichever it is. See [source.Open].
func OpenSource(path string) (*Source, error) { return source.Open(path, source.Detect) }
