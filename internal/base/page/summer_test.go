package page

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkHashing(b *testing.B) {
	hashes := make([]Hash, 32)
	buf := make([]byte, len(hashes)*Size)
	rand.Read(buf)
	b.Run("Sum", func(b *testing.B) {
		for b.SetBytes(int64(len(buf))); b.Loop(); {
			for i := range hashes {
				hashes[i] = Sum(At(buf, i))
			}
		}
	})
	b.Run("Summer", func(b *testing.B) {
		for b.SetBytes(int64(len(buf))); b.Loop(); {
			s := NewSummer()
			for i := range hashes {
				s.Add(At(buf, i), &hashes[i])
			}
			s.Finish()
		}
	})
}

func TestASummerGivesWhatSumDoes(t *testing.T) {
	for count := range 3 * Lanes {
		buf, hashes, s := make([]byte, count*Size), make([]Hash, count), NewSummer()
		for i := range hashes {
			if i%5 != 2 {
				rand.Read(At(buf, i))
			}
			s.Add(At(buf, i), &hashes[i])
		}
		s.Finish()
		for i, h := range hashes {
			require.Equal(t, Sum(At(buf, i)), h, "page %d of %d", i, count)
		}
	}
}
