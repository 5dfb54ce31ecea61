package replica

// maxCopies keeps rebuilding from crowding out desktops' writes, on the LAN and on the disks.
const maxCopies = 4

// A Throttle bounds the batches that a node is copying to lagging peers. The zero value is ready for use.
type Throttle struct {
	busy    int
	waiting []func(release func())
}

func (t *Throttle) acquire(f func(release func())) {
	t.waiting = append(t.waiting, f)
	t.next()
}

func (t *Throttle) next() {
	if t.busy == maxCopies || len(t.waiting) == 0 {
		return
	}
	f := t.waiting[0]
	t.busy, t.waiting = t.busy+1, t.waiting[1:]
	f(func() {
		t.busy--
		t.next()
	})
}
