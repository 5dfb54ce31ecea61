package client

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// CachePath returns where the user's cache keeps something of a cluster, or nothing if they have no cache folder.
func CachePath(trust *pki.Trust, what string) string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "driftdesk", what+"-"+trust.Fingerprint().String())
}

// SweepCache removes the files and empty folders in the user's cache that match a pattern and have not changed for so long, whichever cluster they are of.
func SweepCache(age time.Duration, patterns ...string) {
	cache, err := os.UserCacheDir()
	if err != nil {
		return
	}
	dir := filepath.Join(cache, "driftdesk")
	for _, pattern := range patterns {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // which fails only for a bad pattern
		for _, name := range names {
			if info, err := os.Lstat(filepath.Join(dir, name)); err == nil && time.Since(info.ModTime()) > age {
				_ = os.Remove(filepath.Join(dir, name)) // the next sweep tries again
			}
		}
	}
}
