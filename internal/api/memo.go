package api

import (
	"maps"
	"sync"
	"time"
)

// A memo keeps values for a while. Unlike golang-lru's expirable, it has no goroutine that outlives it.
type memo[K comparable, V any] struct {
	mu      sync.Mutex
	entries map[K]lasting[V]
}

type lasting[V any] struct {
	value V
	until time.Time
}

func (m *memo[K, V]) put(key K, value V, lasts time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil {
		m.entries = map[K]lasting[V]{}
	}
	maps.DeleteFunc(m.entries, func(_ K, e lasting[V]) bool { return time.Now().After(e.until) })
	m.entries[key] = lasting[V]{value, time.Now().Add(lasts)}
}

func (m *memo[K, V]) get(key K) (value V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.entries[key]; time.Now().Before(e.until) {
		return e.value, true
	}
	return value, false
}

func (m *memo[K, V]) forget(key K) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.entries, key)
}
