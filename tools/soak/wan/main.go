// Wan holds up the network of local.sh until it is killed. It uses the lab's shaper, which needs no netem.
//
// It names each machine's namespace for `ip netns`, as a1 to c3 and client, and then prints "ready".
package main

import (
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

const ms = time.Millisecond

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	sites := []network.Site{site("a", 2*ms), site("b", 8*ms), site("c", 30*ms)} // 20, 64 and 76 ms apart
	client := network.Roamer{Name: "client", Link: network.Conditions{Mbit: 1000, Queue: 50 * ms, LossPercent: 0.1}}
	wan, err := network.New(sites, 1, client)
	if err != nil {
		return err
	}
	defer wan.Close()
	if err := wan.Place(client, map[cluster.Site]time.Duration{"a": 6 * ms, "b": 6 * ms, "c": 30 * ms}); err != nil {
		return err
	}
	names := map[cluster.Node]string{client.Node(): "client"}
	for _, s := range sites {
		for _, node := range s.Nodes {
			names[node] = strings.ReplaceAll(string(node), "/", "")
		}
	}
	for node, name := range names {
		if err := wan.Do(node, func() error { return nameNamespace("/run/netns/" + name) }); err != nil {
			return err
		}
	}
	fmt.Println("ready")
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, os.Interrupt, syscall.SIGTERM)
	<-ended
	stats, err := wan.Stats()
	log.Printf("%+v", stats)
	return err
}

// site has a delay one way to the core. A path crosses two uplinks, and so loses 0.1%.
func site(name cluster.Site, delay time.Duration) network.Site {
	s := network.Site{Name: name, Link: network.Conditions{Mbit: 100, Queue: 50 * ms, Delay: delay, LossPercent: 0.05}}
	for i := range 3 {
		s.Nodes = append(s.Nodes, cluster.Node(fmt.Sprint(name, "/", i+1)))
	}
	return s
}

func nameNamespace(path string) error {
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	return syscall.Mount("/proc/thread-self/ns/net", path, "", syscall.MS_BIND, "")
}
