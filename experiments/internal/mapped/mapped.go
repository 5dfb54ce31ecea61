// Package mapped reads a large file without copying it.
package mapped

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// File returns a file's content, which is read-only and lasts until the program ends.
func File(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return content, nil
}
