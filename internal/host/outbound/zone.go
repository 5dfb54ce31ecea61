package outbound

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// asksForZone reports whether a question's answer may take many messages.
func asksForZone(question []byte) bool {
	const ixfr, axfr = 251, 252
	_, end := readName(question, headerSize)
	return end+1 < len(question) && question[end] == 0 && (question[end+1] == ixfr || question[end+1] == axfr)
}

// transfer finds a server that gives a zone, asks it again, and joins the guest's connection to that one until it ends.
func (s server) transfer(ctx context.Context, servers []netip.AddrPort, question []byte, guest net.Conn) {
	var tcp transport
	answer, by := s.lookUp(ctx, tcp, servers, question)
	if !by.IsValid() {
		if answer != nil {
			_ = tcp.write(guest, answer) // or it has gone
		}
		return
	}
	socket, err := s.connect(ctx, false, by)
	if err != nil {
		return
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	defer guest.Close()
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { guestnet.Abort(socket) })()
	if tcp.write(socket, question) != nil {
		return
	}
	asking.Go(func() { // the other direction meets any failure too
		_, _ = io.Copy(socket, guest)
		if half, ok := socket.(interface{ CloseWrite() error }); ok {
			_ = half.CloseWrite()
		}
	})
	for part := tcp.read(socket); part != nil; part = tcp.read(socket) { // a zone's last record shows whether it is whole
		if tcp.write(guest, s.censor(ctx, part)) != nil {
			return
		}
	}
}
