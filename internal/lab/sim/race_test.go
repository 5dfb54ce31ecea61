//go:build race

package sim

// A world is one goroutine, so the race detector has little to find here, and costs ten times the time.
func init() { *seeds, *plays = 4, 0 }
