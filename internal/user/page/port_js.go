package page

import (
	"context"
	"io"
	"syscall/js"
)

// A port is a MessagePort, or the worker itself. The page ends its side with a null.
// Goroutines take turns on one thread here, and only where they wait, so the queue needs no lock.
type port struct {
	js.Value
	listener js.Func
	queue    []js.Value
	arrived  chan struct{}
}

type message = map[string]any

func listen(to js.Value) *port {
	p := &port{Value: to, arrived: make(chan struct{}, 1)}
	p.listener = js.FuncOf(func(_ js.Value, events []js.Value) any { // which must not wait
		p.queue = append(p.queue, events[0].Get("data"))
		select {
		case p.arrived <- struct{}{}:
		default:
		}
		return nil
	})
	to.Set("onmessage", p.listener)
	return p
}

func (p *port) receive(ctx context.Context) (m js.Value, ok bool) {
	for len(p.queue) == 0 {
		select {
		case <-p.arrived:
		case <-ctx.Done():
			return m, false
		}
	}
	m, p.queue = p.queue[0], p.queue[1:]
	return m, !m.IsNull()
}

func (p *port) post(m any, transferred ...any) { p.Call("postMessage", m, transferred) }

// Write posts an ArrayBuffer.
func (p *port) Write(data []byte) (int, error) {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	p.post(array.Get("buffer"), array.Get("buffer"))
	return len(data), nil
}

// copyTo writes each Uint8Array that arrives, until either side ends.
func (p *port) copyTo(ctx context.Context, w io.Writer) {
	for array, ok := p.receive(ctx); ok; array, ok = p.receive(ctx) {
		data := make([]byte, array.Length())
		js.CopyBytesToGo(data, array)
		if _, err := w.Write(data); err != nil {
			return
		}
	}
}

func (p *port) close() {
	p.post(nil)
	p.Set("onmessage", nil)
	p.listener.Release()
}
