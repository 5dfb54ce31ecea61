// Package lifetime lets work outlast the call that asked for it, but not the server that took the call.
// A daemon serves no disk while it waits for its calls to end, so the linter forbids a node's code any other way.
package lifetime

import "context"

type key struct{}

// Begin returns the context from which a server's calls derive. Work that [Outlast] has detached from them ends with it.
func Begin(server context.Context) context.Context {
	return context.WithValue(server, key{}, server)
}

// Outlast returns a context that has the call's values, and ends only when it is cancelled or the call's server ends.
func Outlast(call context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(call))
	server, ok := call.Value(key{}).(context.Context)
	if !ok {
		return ctx, cancel
	}
	stop := context.AfterFunc(server, cancel)
	return ctx, func() { stop(); cancel() }
}
