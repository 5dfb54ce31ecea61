package load

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// noise returns bytes that follow from some labels, and that do not compress.
func noise(size int, labels ...any) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, labels...))).Read(value) // never fails
	return value
}

// stamp returns a value that begins with its version, and whose every byte depends on that and on its place.
func stamp(desktop string, place, version, size int) []byte {
	value := noise(size, desktop, place, version)
	binary.BigEndian.PutUint32(value, uint32(version))
	return value
}

// versionOf undoes stamp.
func versionOf(desktop string, place int, value []byte) int {
	if bytes.Count(value, []byte{0}) == len(value) {
		return history.Zeros
	}
	if version := int(binary.BigEndian.Uint32(value)); bytes.Equal(value, stamp(desktop, place, version, len(value))) {
		return version
	}
	return history.Garbled
}
