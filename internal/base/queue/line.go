// Package queue is where a daemon's work waits for its turn at a disk or at the cores.
//
// A queue has so many places. Each waiter has a class, and goes ahead of all those of a later class. Within a class
// they go in the order that they came, so a large one is not passed for ever by small ones.
// A [Line] is that rule alone, for an event loop. A [Queue] is a line for goroutines, whose waiters also have a context.
package queue

import (
	"cmp"
	"slices"
)

// A Class says who waits for some work.
type Class uint8

const (
	// Awaited work holds up a running desktop or a cutover.
	Awaited Class = iota

	// Bulk work is the rest.
	Bulk
)

// A Line hands out places. It has no lock and no clock.
type Line[T comparable] struct {
	// Places are for any class, and Reserved ones beyond them only for Awaited work, which so never waits for Bulk work to end.
	Places, Reserved int64

	// Least is how many places Bulk work may have however much else waits, so that it is never starved.
	Least int64

	taken   int64
	bulk    int64 // of those taken
	joined  uint64
	waiting []waiter[T] // in the order that they will go
}

type waiter[T any] struct {
	who   T
	class Class
	size  int64
	order uint64
}

func (a waiter[T]) compare(b waiter[T]) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.order, b.order))
}

// Join adds one who waits for so many places.
func (l *Line[T]) Join(who T, class Class, size int64) {
	l.joined++
	w := waiter[T]{who, class, size, l.joined}
	at, _ := slices.BinarySearchFunc(l.waiting, w, waiter[T].compare)
	l.waiting = slices.Insert(l.waiting, at, w)
}

// Quit removes a waiter. It reports false if that has had its turn.
func (l *Line[T]) Quit(who T) bool {
	at := slices.IndexFunc(l.waiting, func(w waiter[T]) bool { return w.who == who })
	if at >= 0 {
		l.waiting = slices.Delete(l.waiting, at, at+1)
	}
	return at >= 0
}

// Reclass gives each waiter the class that it has by now, and returns that of the first, who must exist.
func (l *Line[T]) Reclass(class func(T) Class) Class {
	for i, w := range l.waiting {
		l.waiting[i].class = class(w.who)
	}
	slices.SortFunc(l.waiting, waiter[T].compare)
	return l.waiting[0].class
}

// Due reports whether there is room for a waiter.
func (l *Line[T]) Due() bool { return l.due() >= 0 }

// due returns the index of the waiter who may go, or -1.
func (l *Line[T]) due() int {
	if at := l.firstBulk(); at < len(l.waiting) && l.owed(Bulk, l.waiting[at].size) {
		return at
	}
	if len(l.waiting) > 0 && l.fits(l.waiting[0].class, l.waiting[0].size) {
		return 0
	}
	return -1
}

func (l *Line[T]) firstBulk() int {
	at, _ := slices.BinarySearchFunc(l.waiting, waiter[T]{class: Bulk}, waiter[T].compare)
	return at
}

func (l *Line[T]) owed(class Class, size int64) bool { return class == Bulk && l.bulk+size <= l.Least }

// fits has room for one that is larger than the line, alone.
func (l *Line[T]) fits(class Class, size int64) bool {
	room := l.Places
	if class == Awaited {
		room += l.Reserved
	}
	return l.taken == 0 || l.taken+size <= room
}

// Next gives the waiter who is due its places.
func (l *Line[T]) Next() T {
	at := l.due()
	w := l.waiting[at]
	copy(l.waiting[1:], l.waiting[:at])
	l.waiting[0] = waiter[T]{}
	l.waiting = l.waiting[1:]
	l.take(w.class, w.size)
	return w.who
}

func (l *Line[T]) take(class Class, size int64) {
	if l.taken += size; class == Bulk {
		l.bulk += size
	}
}

// Try takes places for one who would not have to wait.
func (l *Line[T]) Try(class Class, size int64) bool {
	first := len(l.waiting) == 0 || l.waiting[0].class > class
	goes := first && l.fits(class, size) || l.owed(class, size) && l.firstBulk() == len(l.waiting)
	if goes {
		l.take(class, size)
	}
	return goes
}

// Leave gives back the places that were taken in that class.
func (l *Line[T]) Leave(class Class, size int64) { l.take(class, -size) }

// Idle reports whether nobody waits or has a place.
func (l *Line[T]) Idle() bool { return l.taken == 0 && len(l.waiting) == 0 }
