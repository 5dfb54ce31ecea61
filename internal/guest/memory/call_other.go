//go:build !amd64

package memory

import "errors"

func callIn(int, uint64, uint64) (int, error) { return 0, errors.ErrUnsupported }
