package depot

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

func FuzzReadLacks(f *testing.F) {
	f.Add(encodeLacks(nil))
	f.Add(encodeLacks([]page.Hash{{1}, {2}}))
	f.Add([]byte{lackVersion, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, answer []byte) {
		if lacks, err := readLacks(bytes.NewReader(answer)); err == nil {
			require.True(t, bytes.HasPrefix(answer, encodeLacks(lacks)))
		}
	})
}
