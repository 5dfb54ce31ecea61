package watch

import (
	"bytes"
	"errors"

	"github.com/driftdesk/driftdesk/internal/guest/standin/apps"
	"github.com/driftdesk/driftdesk/internal/guest/standin/service"
	"github.com/driftdesk/driftdesk/tools/audit/history"
)

// compare counts the pages in which a process's memory differs from its predecessor's.
// It leaves out those of a stand-in's services, at the end, whose content their user checks.
func (d *desktop) compare(old, next *process, s *history.Stop) {
	const stride = 64 * pageSize
	info, err := old.memory.Stat()
	if err != nil {
		d.log.Fail(history.Evidence, d.Name, "%v", err)
		return
	}
	end := info.Size()
	if d.Role != history.Linux {
		end -= int64(service.Size(apps.All(), end))
	}
	was, now, zeros := make([]byte, stride), make([]byte, stride), make([]byte, pageSize)
	for offset := int64(0); offset < end; offset += stride {
		size := min(stride, end-offset)
		_, oldErr := old.memory.ReadAt(was[:size], offset)
		_, nextErr := next.memory.ReadAt(now[:size], offset)
		if err := errors.Join(oldErr, nextErr); err != nil {
			d.log.Fail(history.Evidence, d.Name, "%v", err)
			return
		}
		for at := int64(0); at+pageSize <= size; at += pageSize {
			before, after := was[at:][:pageSize], now[at:][:pageSize]
			if !bytes.Equal(before, zeros) {
				s.Filled++
			}
			if bytes.Equal(before, after) {
				continue
			}
			if s.Changed++; bytes.Equal(after, zeros) {
				s.Zeroed++
			}
		}
	}
}
