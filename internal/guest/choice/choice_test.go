package choice

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAStandInThatNobodyNamedWritesOverNothing(t *testing.T) {
	const busy, idle, cpus, refused = "dirty_mib_s = 3", "disk_off = true", "cpus = 4", ""
	boot, data, unknown, blank := Content{Name: "a GPT", Bootable: true}, Content{Name: "an XFS file system"}, Content{}, Content{Blank: true}
	for _, c := range []struct {
		disk              Content
		asked, kind, args string
	}{
		{boot, "", "qemu", ""}, {boot, cpus, "qemu", cpus}, {boot, idle, "standin", idle}, {boot, busy, refused, ""}, {boot, "cpu = 4", "qemu", "cpu = 4"},
		{data, "", "standin", diskless}, {data, "# nothing", "standin", diskless}, {data, cpus, refused, ""}, {data, idle, "standin", idle}, {data, busy, refused, ""},
		{data, "disk_off = false", refused, ""},
		{unknown, "", "standin", diskless}, {unknown, "# nothing", "standin", diskless}, {unknown, cpus, refused, ""}, {unknown, busy, "standin", busy},
		{blank, "", "standin", ""}, {blank, cpus, refused, ""}, {blank, idle, "standin", idle}, {blank, busy, "standin", busy},
	} {
		kind, args, err := Choose(c.disk, c.asked)
		assert.Equal(t, []any{c.kind, c.args, c.kind == refused}, []any{kind, args, err != nil}, "%+v: %v", c, err)
		assert.Equal(t, c.asked == idle, Harmless(c.asked))
	}
}

func TestZerosAndNoiseAreNothing(t *testing.T) {
	head := make([]byte, HeadBytes)
	require.Zero(t, Inspect(head))
	for seed := range byte(100) {
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(head)
		require.Zero(t, Inspect(head), seed)
	}
}

func TestEverySignatureLiesInTheHead(t *testing.T) {
	for _, s := range signatures {
		head := make([]byte, HeadBytes)
		for offset, mark := range s.marks {
			copy(head[offset:], mark)
		}
		assert.Equal(t, s.Content, Inspect(head))
	}
}

func FuzzInspect(f *testing.F) {
	f.Add(append(make([]byte, 510), 0x55, 0xaa))
	f.Add([]byte("XFS"))
	f.Fuzz(func(t *testing.T, head []byte) {
		if len(head) >= 512 && string(head[510:512]) == "\x55\xaa" {
			require.True(t, Inspect(head).Bootable)
		} else {
			Inspect(head)
		}
	})
}
