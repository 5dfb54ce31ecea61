package gateway

// maxTrouble fits a datagram.
const maxTrouble = 400

// Troubled says why a desktop does not run, or with an empty reason that it does. A virtual machine's supervisor
// goes on answering its users while its QEMU hangs, so they would not notice by themselves.
func (g *Gateway) Troubled(desktop, why string) {
	g.host.edit(func() {
		if why == "" {
			delete(g.host.troubles, desktop)
		} else {
			g.host.troubles[desktop] = why[:min(len(why), maxTrouble)]
		}
	})
}

// announceTrouble answers a client's packet.
func (g *Gateway) announceTrouble(m relay) {
	var why string
	if g.host.edit(func() { why = g.host.troubles[m.desktop] }); why != "" {
		g.send(m.gateway, relay{kind: troubled, channel: m.channel, desktop: m.desktop, body: []byte(why)})
	}
}
