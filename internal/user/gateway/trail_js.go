package gateway

import "os"

// A browser has no files.
func isOwn(string) bool     { return false }
func tryLock(*os.File) bool { return false }
