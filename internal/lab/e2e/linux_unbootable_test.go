//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestADiskThatStartsNoSystemHasAnAlarmAlsoAfterAMove(t *testing.T) {
	w := onLoopback(t)
	disk := make([]byte, mib)
	copy(disk, "\xfa\xf4") // cli; hlt
	copy(disk[510:], "\x55\xaa")
	w.must("image", "import", w.write("stub.raw", disk), "--name", "stub", "--site", "north")
	for name, firmware := range map[string]string{"ann": "bios", "bob": "uefi"} {
		w.must("desktop", "create", name, "--image", "stub", "--site", "north", "--memory", "256MiB", "--cpus", "1", "--firmware", firmware)
	}
	w.must("move", "ann", "south")
	w.alarm(south, "has started no operating system.*ann")
	w.alarm(north, "has started no operating system.*bob")

	w.must("desktop", "stop", "bob", "--force")
	w.eventually(func(c *assert.CollectT) { assert.NotContains(c, w.must("status"), "bob") })
}
