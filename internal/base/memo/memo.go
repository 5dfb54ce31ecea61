// Package memo keeps values for a while.
package memo

import (
	"maps"
	"sync"
	"time"
)

// A Map is empty at first, and safe for concurrent use. Unlike golang-lru's expirable, it has no goroutine that outlives it.
type Map[K comparable, V any] struct {
	mu      sync.Mutex
	entries map[K]lasting[V]
}

type lasting[V any] struct {
	value V
	until time.Time
}

// Put keeps a value for as long as lasts, and drops all that have run out.
func (m *Map[K, V]) Put(key K, value V, lasts time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil {
		m.entries = map[K]lasting[V]{}
	}
	maps.DeleteFunc(m.entries, func(_ K, e lasting[V]) bool { return time.Now().After(e.until) })
	m.entries[key] = lasting[V]{value, time.Now().Add(lasts)}
}

// Get returns a value that has not run out.
func (m *Map[K, V]) Get(key K) (value V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[key]; time.Now().Before(e.until) {
		return e.value, true
	}
	return value, false
}

// Forget drops a value before its time.
func (m *Map[K, V]) Forget(key K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.entries, key)
}
