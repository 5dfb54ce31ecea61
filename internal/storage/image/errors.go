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

func errDamaged(name page.Hash, damaged []layer.Span) error {
	return &CorruptError{Layer: name, Cause: fmt.Errorf("the block at offset %d of its file is damaged", layer.Offset(int(damaged[0].First)))}
}

// A StoreError reports that this node's own disk has refused a layer, so that no other source would help.
type StoreError struct {
	Layer page.Hash
	Cause error
}

func (e *StoreError) Error() string { return fmt.Sprintf("store layer %s: %v", e.Layer, e.Cause) }
func (e *StoreError) Unwrap() error { return e.Cause }

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}
