package resolve

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const resolvConf = "# nameserver 10.0.0.9\ndomain old.test\nsearch example. . a..b corp.test ; gone.test\nnameserver\t10.0.0.1 # ours\r\nnameserver wiki\nnameserver fe80::1%eth0\n"

func TestTheSystemsSettingsAreReadAsTheCLibraryReadsThem(t *testing.T) {
	require.Equal(t, "{[10.0.0.1:53 [fe80::1%eth0]:53] [example corp.test]}", fmt.Sprint(parseSettings(resolvConf)))
	require.Zero(t, parseSettings(""))
}

func FuzzSettings(f *testing.F) {
	f.Add(resolvConf)
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range parseSettings(text).Search {
			require.Regexp(t, domain, name)
		}
	})
}
