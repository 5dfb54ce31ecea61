package wan

import (
	"sync"
	"time"
)

// itemOverhead is charged for each queued item, so that empty ones are bounded too.
const itemOverhead = 32

// The first loneCount small messages of any millisecond are written by their sender, since waking a thread costs several times
// what the write does. Those of a crowd are queued, which lets them share writes and leaves the sender free.
const loneCount, loneBytes = 4, 8 << 10

// An outbox is a queue, bounded in bytes, that has a goroutine only while it holds something.
type outbox struct {
	limit int
	spawn func(func()) bool
	write func(batch [][]byte) // called in order, one call at a time

	// writeNow, unless it is nil, takes the place of write for a lone message. It never waits, and returns what is left to write.
	writeNow func(batch [][]byte) [][]byte

	mu    sync.Mutex
	items [][]byte
	bytes int       // of items and of the batch being written; above zero exactly while drain runs
	began time.Time // the present millisecond
	count int       // of its messages
}

// push queues items in one batch, or drops them all if the queue is full. One batch may overfill it, so none is too large.
func (o *outbox) push(items ...[]byte) {
	size := 0
	for _, item := range items {
		size += len(item) + itemOverhead
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.began) >= time.Millisecond {
		o.began, o.count = time.Now(), 0
	}
	if o.count++; o.writeNow != nil && o.bytes == 0 && size <= loneBytes && o.count <= loneCount {
		if items = o.writeNow(items); len(items) == 0 {
			return
		}
	}
	if o.bytes >= o.limit || o.bytes == 0 && !o.spawn(o.drain) {
		return
	}
	o.items = append(o.items, items...)
	o.bytes += size
}

func (o *outbox) drain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.items) > 0 {
		batch, size := o.items, o.bytes
		o.items = nil
		o.mu.Unlock()
		o.write(batch)
		o.mu.Lock()
		o.bytes -= size
	}
}
