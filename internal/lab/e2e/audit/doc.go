// Package audit checks the promises a second time, and shares no evidence and no judging code with
// the lab. It writes disks and requests moves through the API, uses the desktops' services as roaming
// users with tokens, and watches the desktops' processes through /proc, while faults drawn from a
// seed strike a shaped cluster of three sites.
//
// It needs root, mkfs.ext4 and the build tag "external":
//
//	go test -tags external ./internal/lab/e2e/audit -v -args -seed 7 -for 10m
//
// It samples every 2 ms and fails if it misses a whole run, so give it six cores of its own.
// The seed fixes the draws but not the timing. With -keep DIR, the nodes' logs and the record
// of every call stay in DIR.
package audit
