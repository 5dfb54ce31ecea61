package kv

import "github.com/driftdesk/driftdesk/internal/guest/standin/service"

// refuseTransaction answers each command from MULTI to EXEC or DISCARD, and returns nil for any other. Its replies are short.
// Clients send a whole transaction before they read an answer, so refusing only MULTI would run the rest one by one.
func refuseTransaction(c service.Conn, name string) reply {
	open := &c.State()[2*linkSize] // after the excess
	switch {
	case name == "multi":
		*open = 1
	case *open == 0 || name == "quit":
		return nil
	case name == "discard":
		*open = 0
		return replyOK
	case name == "exec":
		*open = 0
		return failure("EXECABORT Transaction discarded because of previous errors.")
	}
	return failure("ERR this store has no transactions, and runs nothing between MULTI and EXEC or DISCARD")
}
