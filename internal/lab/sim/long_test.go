//go:build (long || external) && !race

package sim

func init() { *seeds, *plays = 200, 4 }
