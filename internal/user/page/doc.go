// Package page is the users' web page. Its folder static has what they see, and its Go code is the client behind that:
// compiled to WebAssembly, it runs in a worker, and reaches nodes by WebSocket.
//
// So a connection's end lies in the browser, as it does in 'driftdesk connect', and no node's crash or change of network breaks it.
// static/protocol.d.ts describes the messages between the two.
package page
