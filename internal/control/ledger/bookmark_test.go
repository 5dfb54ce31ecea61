package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzABookmarkIsReadAsItWasWrittenOrRefused(f *testing.F) {
	for _, text := range []string{"ffffffffffffffff.2.30.400", "1.2.3", "1.2.3.4.5", "1.-2.3.4"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if b, err := ParseBookmark(text); err == nil && text != "" {
			require.Equal(t, text, b.String())
		} else {
			require.Zero(t, b)
		}
	})
}
