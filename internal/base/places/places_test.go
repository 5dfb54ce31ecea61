package places

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheHolderThatHasMostGivesWay(t *testing.T) {
	pool, evicted := New[byte](3, 4), ""
	take := func(name string) (func(), bool) { return pool.Take(name[0], func() { evicted += name }) }
	take("b1")
	leave, _ := take("a1")
	take("a2")
	take("a3")
	_, ok := take("a4")
	require.False(t, ok)
	require.Empty(t, evicted)

	take("c1")
	require.Equal(t, "a1", evicted)
	leave() // frees nothing more
	leave, _ = take("d1")
	require.Equal(t, "a1a2", evicted)
	leave()
	take("e1")
	require.Equal(t, "a1a2", evicted)
	take("f1")
	require.Len(t, evicted, 6)
	require.NotContains(t, evicted, "f1", "a newcomer is never the one to go")
}
