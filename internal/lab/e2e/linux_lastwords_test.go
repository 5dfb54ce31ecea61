//go:build external

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAConsolesReaderGetsAllThatAGuestSaidBeforeItPoweredOff(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(shaped(1000))
	reader := g.login()
	links, err := g.Network()
	require.NoError(t, err)
	mend, err := links.Cut(desk.Site(), north)
	require.NoError(t, err)
	stopped := make(chan outcome, 1)
	go func() { stopped <- g.on("north/1").run("desktop", "stop", g.name) }()
	g.eventually(func(c *assert.CollectT) { assert.Empty(c, g.qemus()) })
	require.NoError(t, mend())
	require.Zero(t, (<-stopped).code)

	for line := ""; !strings.Contains(line, "Power down"); {
		line, err = reader.Line()
		require.NoError(t, err)
	}
}
