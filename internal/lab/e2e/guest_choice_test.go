//go:build external

package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware/flashtest"
)

func TestADesktopGetsTheGuestThatItsDiskIsFor(t *testing.T) {
	w := onLoopback(t)
	// The boot sector only halts.
	boots := bytes.Repeat([]byte("y\n"), 4<<20)
	copy(boots, "\xfb\xf4\xeb\xfd")
	copy(boots[510:], "\x55\xaa")
	files := bytes.Repeat([]byte("XFSB"), 2<<20)
	disks := map[string][]byte{"boots": boots, "files": files}
	for name, content := range disks {
		w.must("image", "import", w.write(name+".raw", content), "--name", name, "--site", "north", "--format", "raw")
	}
	busy := w.write("busy.toml", []byte("disk_write_kib_s = 500\n"))
	north := func(args ...string) []string { return append(args, "--site", "north", "--memory", "96MiB") }
	has := func(name, guest, disk string) {
		t.Helper()
		require.Equal(t, guest, w.desktop(name).show().GetGuest(), name)
		if disk != "" {
			w.must("desktop", "stop", name, "--force")
			w.must("desktop", "export", name, filepath.Join(w.dir, name+".out"))
			require.True(t, bytes.Equal(disks[disk], w.read(filepath.Join(w.dir, name+".out"))), "the disk of %s has been written over", name)
		}
	}

	w.must(north("desktop", "create", "command", "--image", "boots", "--cpus", "1")...)
	has("command", "qemu", "boots")
	_, err := w.api.CreateDesktop(w.soon(), &apiv1.CreateDesktopRequest{Name: "call", Image: "boots", Site: "north", MemoryBytes: 96 << 20})
	require.NoError(t, err)
	has("call", "qemu", "boots")
	w.must(north("desktop", "import", "imported", filepath.Join(w.dir, "boots.raw"))...)
	has("imported", "qemu", "boots")
	made, err := w.api.CreateDesktop(w.soon(), &apiv1.CreateDesktopRequest{Name: "bare", Image: "files", Site: "north", MemoryBytes: 96 << 20})
	require.NoError(t, err)
	require.Contains(t, made.GetNotice(), "leaves its disk alone")
	has("bare", "standin", "files")

	sheet := w.write("staff.csv", []byte("name,home,work,image,cpus\nvm,north,south,boots,1\ndata,north,south,files,\nplain,north,south,base,\n"))
	require.Regexp(t, `(?s)vm .* qemu .*data .* standin .*plain .* standin `, w.must("desktop", "bulk-create", sheet, "--dry-run"))
	w.must("desktop", "bulk-create", sheet, "--memory", "96MiB")
	has("vm", "qemu", "boots")
	has("data", "standin", "files")
	has("plain", "standin", "")

	for disk := range disks {
		const advice = "would write over: to allow that, name the guest standin"
		require.Contains(t, w.fails(refused, north("desktop", "create", "busy", "--image", disk, "--workload", busy)...), advice)
		require.Contains(t, w.fails(refused, north("desktop", "import", "busy", filepath.Join(w.dir, disk+".raw"), "--format", "raw", "--workload", busy)...), advice)
		name := fmt.Sprint("named-", disk)
		w.must(north("desktop", "create", name, "--image", disk, "--guest", "standin")...)
		w.eventually(func(c *assert.CollectT) { assert.NotZero(c, w.desktop(name).show().GetOverlayBytes()) })
	}
}

func TestAVirtualMachineTakesADecimalSizeAndAUEFIDisk(t *testing.T) {
	w := onLoopback(t)
	boots, uefi := make([]byte, 1<<20), make([]byte, 1<<20)
	copy(boots, "\xfb\xf4\xeb\xfd")
	uefi[450], uefi[454], uefi[458] = 0xef, 1, 8
	for name, content := range map[string][]byte{"boots": boots, "uefi": uefi} {
		copy(content[510:], "\x55\xaa")
		w.must("image", "import", w.write(name+".raw", content), "--name", name, "--site", "north")
	}
	w.must("desktop", "create", "vm", "--image", "boots", "--site", "north", "--memory", "128MB", "--cpus", "1")
	require.EqualValues(t, 123<<20, w.desktop("vm").show().GetMemoryBytes())
	w.must("desktop", "stop", "vm", "--force")
	w.must("desktop", "set", "vm", "--memory", "256MB")
	w.must("desktop", "bulk-create", w.write("staff.csv", []byte("name,home,work,RAM (MB)\nvm,north,south,256\nnew,north,south,512\n")), "--image", "boots", "--dry-run")

	for name, flags := range map[string][]string{"chosen": nil, "named": {"--guest", "qemu"}} {
		w.must(append([]string{"desktop", "create", name, "--image", "uefi", "--site", "north"}, flags...)...)
		require.Equal(t, "uefi", w.desktop(name).show().GetFirmware())
		w.must("desktop", "stop", name, "--force")
	}
}

func TestSecureBootIsShownAsTheVariablesHaveIt(t *testing.T) {
	w := onLoopback(t)
	hardware := []string{"--site", "north", "--guest", "qemu", "--memory", "256MiB", "--firmware", "secure-boot"}
	w.must(append([]string{"desktop", "create", "ann", "--image", "base"}, hardware...)...)
	w.must("desktop", "stop", "ann", "--force")
	ann := w.desktop("ann")
	require.Equal(t, "secure-boot", ann.show().GetFirmware())

	// This does what the guest can in the firmware's menu.
	device := ann.open(nil).device
	require.NoError(t, device.Zero(w.soon(), device.Size()-firmware.AreaBytes, firmware.AreaBytes))
	_, _, err := (&firmware.Store{Disk: device, Template: flashtest.Flash()}).Boot(w.soon())
	require.NoError(t, err)
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, "uefi", ann.show().GetFirmware()) }) // a slow disk is not waited for

	file := filepath.Join(w.dir, "ann.raw")
	w.must("desktop", "export", "ann", file)
	require.Contains(t, w.fails(refused, append([]string{"desktop", "import", "bob", file, "--format", "raw"}, hardware...)...), "Secure Boot is off")
}
