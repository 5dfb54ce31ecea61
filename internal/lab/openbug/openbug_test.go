package openbug

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type spy struct {
	testing.TB
	failed bool
}

func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestATestPassesOnlyWhileItsBugShows(t *testing.T) {
	fails := func(right func(T)) bool {
		s := &spy{TB: t}
		Shows(s, "example", right)
		return s.failed
	}
	assert.False(t, fails(func(t T) { assert.Equal(t, 1, 2) }))
	assert.False(t, fails(func(t T) {
		require.Equal(t, 1, 2)
		panic("not reached")
	}))
	assert.True(t, fails(func(t T) { require.Positive(t, 1) }))
	assert.Panics(t, func() { fails(func(T) { panic("a fault of the test") }) })
}
