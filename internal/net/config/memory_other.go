//go:build !linux

package config

import "errors"

func machineMemory() (Size, error) { return 0, errors.New("a node needs Linux") }
