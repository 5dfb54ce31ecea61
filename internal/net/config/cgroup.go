package config

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"
)

// MemoryLimit returns the least limit on the memory of this process's cgroup and of those above it.
func MemoryLimit() Size { return cgroupLimit(os.DirFS("/")) }

func cgroupLimit(root fs.FS) Size {
	least := Size(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there is no limit
	for line := range strings.Lines(string(groups)) {
		if group, unified := strings.CutPrefix(strings.TrimSpace(line), "0::"); unified {
			for dir := path.Join("sys/fs/cgroup", group); strings.HasPrefix(dir, "sys/fs/cgroup"); dir = path.Dir(dir) {
				text, _ := fs.ReadFile(root, path.Join(dir, "memory.max"))
				if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil { // and not "max"
					least = min(least, Size(limit))
				}
			}
		}
	}
	return least
}
