package page

import (
	"fmt"
	"math"
)

// MaxMemory is the most memory that a desktop can have, in bytes.
const MaxMemory = math.MaxUint32 * Size

// CheckMemorySize says why no desktop can have this much memory, if none can.
func CheckMemorySize(size int64) error {
	if size <= 0 || size > MaxMemory || size%Size != 0 {
		return fmt.Errorf("memory size %d must be a positive multiple of %d bytes, under 16 TiB", size, Size)
	}
	return nil
}
