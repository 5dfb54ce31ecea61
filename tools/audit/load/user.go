package load

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// errBadReply is a reply that is not the request's, as when bytes have been lost or repeated.
var errBadReply = errors.New(history.BadReply)

// A conversation is one connection to a service.
type conversation struct {
	net.Conn
	replies *bufio.Reader
	log     *history.Log
	last    history.Exchange
}

// A talk holds a conversation until ctx ends or an exchange fails.
type talk func(context.Context, *conversation)

// talks returns how the desktop's user uses each of its services.
func (d *desktop) talks() map[string]talk {
	if d.Role == history.Linux {
		return map[string]talk{history.Console: d.selfcheck}
	}
	chunks := d.newDraw("echo")
	talks := map[string]talk{history.KV: count, history.Echo: func(ctx context.Context, c *conversation) { echo(ctx, c, chunks) }}
	if d.Role != history.Quiet {
		talks[history.Web] = d.typeNotes
	}
	return talks
}

func (d *desktop) tell(service string) func(string) {
	return func(text string) {
		d.Log.Add(history.Notice{At: history.Now(), Desktop: d.Name, Service: service, Text: text})
	}
}

// serve runs `driftdesk connect` on the user's laptop. It asks for no moves, so that the audit knows of every request.
func (d *desktop) serve(ctx context.Context, token, service string, tell func(string)) (*rig.Server, error) {
	laptop := d.Laptop(d.Name, token)
	if service == history.KV { // whose waits are judged, which needs a client that names its gateway
		laptop = laptop.Upgraded()
	}
	return laptop.Serve(ctx, tell, "connect", d.Name, "--service", service, "--follow=false", "--interval", "200ms")
}

func (d *desktop) connect(ctx context.Context, service string) error {
	server, err := d.serve(ctx, d.token, service, d.tell(service))
	if err == nil {
		d.services[service] = server
	}
	return err
}

func (d *desktop) dial(server *rig.Server, service string) (*conversation, error) {
	conn, err := net.Dial("unix", server.Socket)
	if err != nil {
		return nil, err
	}
	return &conversation{Conn: conn, replies: bufio.NewReader(conn), log: d.Log, last: history.Exchange{Desktop: d.Name, Service: service}}, nil
}

// use has one connection to a service.
func (d *desktop) use(ctx context.Context, service string, talk talk) {
	c, err := d.dial(d.services[service], service)
	if err != nil {
		d.Log.Fail(history.Connection, d.Name, "`connect` no longer serves %s: %v", service, err)
		<-ctx.Done()
		return
	}
	defer c.Close()
	talk(ctx, c)
}

// exchange logs one request and its reply, and reports whether that came.
func (c *conversation) exchange(do func(*history.Exchange) error) bool {
	e := history.Exchange{Desktop: c.last.Desktop, Service: c.last.Service, Number: c.last.Number + 1}
	began := history.Now()
	err := c.SetDeadline(time.Now().Add(rig.Patience))
	if err == nil {
		err = do(&e)
	}
	e.Span, e.Err = history.Since(began), history.Text(err)
	c.last = e
	c.log.Add(e)
	return err == nil
}

// roam takes the user's laptop to a site, for a while.
func (d *desktop) roam(ctx context.Context, draw *rand.Rand) {
	sites := d.Sites()
	draw.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	if err := d.Travel(d.Name, sites); err != nil {
		d.Log.Fail(history.Evidence, d.Name, "%v", err)
	}
	rig.Rest(ctx, rig.UpTo(draw, 15*time.Second))
}
