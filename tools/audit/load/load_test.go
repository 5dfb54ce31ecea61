package load

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func TestAStampShowsAnyDamage(t *testing.T) {
	const size = 6000
	value := stamp("d", 7, 3, size)
	assert.Equal(t, 3, versionOf("d", 7, value))
	assert.Equal(t, history.Zeros, versionOf("d", 7, make([]byte, size)))
	assert.Equal(t, history.Garbled, versionOf("e", 7, value), "another desktop's")
	assert.Equal(t, history.Garbled, versionOf("d", 8, value), "another cell's")
	copy(value[block:], stamp("d", 7, 2, size)[block:])
	assert.Equal(t, history.Garbled, versionOf("d", 7, value), "torn")
}

func TestNoTwoCellsOverlap(t *testing.T) {
	taken := make([]bool, diskBytes)
	for _, c := range newDisk(nil).cells {
		for at := c.offset; at < c.offset+c.size; at++ {
			if taken[at] {
				t.Fatalf("cell %d overlaps another at %d", c.index, at)
			}
			taken[at] = true
		}
	}
}

func TestALostOrRepeatedByteShowsInAReply(t *testing.T) {
	const number = history.Ring + 1
	good := fmt.Sprintf(":%d\r\n$%d\r\n%s\r\n+OK\r\n", number, valueSize, stamp("d", 1, 1, valueSize))
	passes := func(reply string) bool {
		e := history.Exchange{Desktop: "d", Number: number}
		replies := bufio.NewReader(strings.NewReader(reply))
		return increment(io.Discard, replies, &e) == nil && e.Count == number && e.Replaced == 1 && replies.Buffered() == 0
	}
	require.True(t, passes(good))
	for i := range len(good) {
		assert.False(t, passes(good[:i]+good[i+1:]), "byte %d is lost", i)
		assert.False(t, passes(good[:i+1]+good[i:]), "byte %d is repeated", i)
	}
}
