// Layout founds a scenario's cluster for machines that each hold some whole sites. It writes every node's settings and keys under DIR,
// and lists each machine's nodes in DIR/HOST.nodes, for start.sh. The sites whose names have a prefix are dealt over its hosts.
// A host of the form A+B+C is several machines, over which that site's nodes are dealt.
//
//	go run ./experiments/fleet/layout SCENARIO DIR PREFIX=HOST,HOST...
package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	firstPort   = 7000
	ampleMemory = 1 << 40
)

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: layout SCENARIO DIR PREFIX=HOST,HOST...")
	}
	if err := layOut(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}

func layOut(file, dir string, rules []string) error {
	s, err := scenario.Load(file)
	if err != nil {
		return err
	}
	var nodes []config.LocalNode
	dealt, lists := make([]int, len(rules)), map[string]string{}
	for _, site := range s.Sites {
		i := slices.IndexFunc(rules, func(rule string) bool {
			prefix, _, ok := strings.Cut(rule, "=")
			return ok && strings.HasPrefix(string(site.Name), prefix)
		})
		if i < 0 {
			return fmt.Errorf("no host is given for site %s", site.Name)
		}
		_, list, _ := strings.Cut(rules[i], "=")
		hosts := strings.Split(list, ",")
		machines := strings.Split(hosts[dealt[i]%len(hosts)], "+")
		dealt[i]++
		for n, name := range s.Nodes([]cluster.Site{site.Name}) {
			host := machines[n%len(machines)]
			address, api := fmt.Sprint(":", firstPort+2*len(nodes)), fmt.Sprint(":", firstPort+2*len(nodes)+1)
			nodes = append(nodes, config.LocalNode{Address: host + address, API: host + api, Node: config.Node{
				Name: name, Listen: "0.0.0.0" + address, APIListen: "0.0.0.0" + api, Memory: ampleMemory,
				Agreed: config.Agreed{FailoverAfter: config.Duration(s.FailoverAfter)}, TimeScale: s.TimeScale,
				UplinkMbit: config.Mbit(site.UplinkMbit), DownlinkMbit: config.Mbit(site.DownlinkMbit),
			}})
			lists[host] += string(name) + "\n"
		}
	}
	if err := config.WriteLocalCluster(dir, nodes); err != nil {
		return err
	}
	for host, list := range lists {
		if err := os.WriteFile(filepath.Join(dir, host+".nodes"), []byte(list), 0o600); err != nil {
			return err
		}
	}
	return nil
}
