package idle

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValuesAreReusedUntilTheCollectorTakesThem(t *testing.T) {
	var p Pool[[1024]byte]
	first, second := new([1024]byte), new([1024]byte)
	p.Put(first)
	p.Put(second)
	require.Same(t, second, p.Get())
	require.Same(t, first, p.Get())
	require.Nil(t, p.Get())

	p.Put(new([1024]byte))
	for range 3 {
		runtime.GC()
	}
	require.Nil(t, p.Get())
}
