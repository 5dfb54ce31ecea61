// Package release tells which release this program is.
package release

import "runtime/debug"

// Name returns the module's version, which the Go tool takes from the checkout.
func Name() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
