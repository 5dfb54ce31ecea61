package image

import (
	"errors"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// ErrWrongParent reports a layer stacked on another than the one it was made on.
var ErrWrongParent = errors.New("layers are stacked wrongly")

// A CorruptError reports a layer whose bytes do not match its name.
type CorruptError = layer.CorruptError

// A MissingError reports a layer of which no copy was found.
type MissingError struct{ Layer page.Hash }

func (e *MissingError) Error() string { return fmt.Sprintf("layer %s is missing", e.Layer) }

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}
