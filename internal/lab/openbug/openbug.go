// Package openbug marks a test as expected to fail. The README's known issues list the bugs that have one.
package openbug

import (
	"fmt"
	"sync"
	"testing"
)

// T takes the assertions that an open bug breaks.
type T interface {
	Errorf(format string, args ...any)
	FailNow()
	Helper()
}

// Shows runs right, which asserts the right behaviour. The test passes while one of those assertions fails, and fails once none does.
// A test sets its case up with its own t, so that a broken set-up does not pass for the bug. name is that of its file in journal/bugs.
func Shows(t testing.TB, name string, right func(T)) {
	t.Helper()
	var v verdict
	v.run(right)
	if len(v.failures) == 0 {
		t.Errorf("the open bug %s no longer shows: make this a plain test, and take it out of the README's known issues", name)
		return
	}
	t.Logf("the open bug %s still shows: %s", name, v.failures[0])
}

type verdict struct {
	mu       sync.Mutex // guards failures
	failures []string
}

func (v *verdict) run(right func(T)) {
	defer func() {
		if cause := recover(); cause != nil && cause != any(v) {
			panic(cause)
		}
	}()
	right(v)
}

func (v *verdict) Errorf(format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failures = append(v.failures, fmt.Sprintf(format, args...))
}

func (v *verdict) FailNow() {
	v.Errorf("an assertion failed")
	panic(v)
}

func (*verdict) Helper() {}
