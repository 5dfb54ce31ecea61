//go:build external

package audit

import (
	"bytes"
	"errors"

	"github.com/driftdesk/driftdesk/internal/guest/standin/apps"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
)

// compare holds a process's memory against its predecessor's. Pages outside the hot set never change, and each
// boot fills them differently. It leaves out the services' pages at the end, whose content the visitor checks.
func (d *desktop) compare(old, next *process, s *stop) {
	const stride = 64 * block
	end := d.memory - int64(service.Size(apps.All(), d.memory))
	was, now, zeros := make([]byte, stride), make([]byte, stride), make([]byte, block)
	var changed, filled int
	for offset := int64(0); offset < end; offset += stride {
		size := min(stride, end-offset)
		_, oldErr := old.memory.ReadAt(was[:size], offset)
		_, nextErr := next.memory.ReadAt(now[:size], offset)
		if err := errors.Join(oldErr, nextErr); err != nil {
			d.t.Error(err)
			return
		}
		for at := int64(0); at+block <= size; at += block {
			if !bytes.Equal(was[at:][:block], zeros) {
				filled++
			}
			if !bytes.Equal(was[at:][:block], now[at:][:block]) {
				changed++
			}
		}
	}
	if s.rebooted = changed > filled/2; !s.rebooted && changed > hotPages+1 {
		d.broken("memory", "%s differs in %d pages after %v", d.name, changed, s)
	}
	d.note("memory compared", "%s: %d of %d pages changed", d.name, changed, filled)
}
