package network

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"github.com/vishvananda/netns"
)

// A namespace has no name and no mount, so it lasts only as long as its
// descriptor, its sockets and its processes.
type namespace struct{ handle netns.NsHandle }

// turnedOff are the settings that remove what a kernel may have and the lab does not want.
var turnedOff = map[string]string{
	"ipv6/conf/default/disable_ipv6": "1", // its chatter would wake idle links
	"bridge/bridge-nf-call-iptables": "0", // it routes each bridged packet, for a firewall that has no rules
}

// newNamespace makes a namespace with the given settings under /proc/sys/net/ipv4.
func newNamespace(settings map[string]string) (namespace, error) {
	ns := namespace{netns.None()}
	err := excursion(func() (err error) {
		if ns.handle, err = netns.New(); err != nil {
			return fmt.Errorf("make a network namespace: %w", err)
		}
		for name, value := range turnedOff {
			if err := os.WriteFile("/proc/sys/net/"+name, []byte(value), 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		for name, value := range settings {
			if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		ns.close()
	}
	return ns, err
}

// do calls f inside the namespace. Goroutines that f starts are outside it.
func (ns namespace) do(f func() error) error {
	return excursion(func() error {
		if err := netns.Set(ns.handle); err != nil {
			return fmt.Errorf("enter a network namespace: %w", err)
		}
		return f()
	})
}

func (ns namespace) close() { ns.handle.Close() }

// excursion calls f on a thread that f may move to another namespace. The
// thread runs other goroutines again only once it is back.
func excursion(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		home, err := netns.Get()
		if err != nil {
			done <- fmt.Errorf("open this thread's network namespace: %w", err)
			return
		}
		err = f()
		if netns.Set(home) == nil {
			runtime.UnlockOSThread()
		}
		home.Close()
		done <- err
	}()
	return <-done
}
