package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// CutOff brings every desktop and user to a site, which then works with no WAN and loses a host. Users type and disks are written throughout.
func (l *Load) CutOff(site string, length time.Duration) error {
	const turnsWithin = 5 * time.Second // for `connect` to change to the nearest site's gateway
	l.wan.Lock()
	defer l.wan.Unlock()
	ctx, c := l.life, l.cluster
	others := slices.DeleteFunc(c.Sites(), func(other string) bool { return other == site })
	l.each(func(d *desktop) { d.gather(ctx, append([]string{site}, others...)) })
	rig.Rest(ctx, max(turnsWithin, sessionLength)) // and for each `disk serve` to be on its desktop's host
	victim, _ := c.Watcher.Where("busy0")
	survivor := slices.DeleteFunc(c.Nodes(site), func(node string) bool { return node == victim })[0]
	lan := c.At(survivor)
	stop, err := l.answerForAdmin(ctx, site)
	if err != nil {
		return err
	}
	defer stop()
	err = c.CutOff(ctx, victim, length, func() {
		l.each(func(d *desktop) {
			var err error
			switch {
			case d.Name == kept:
				err = lan.Run(ctx, "move", kept, others[0], "--detach", "--id", "after-the-cut").Failure()
			case d.Name == commuter:
				err = errors.Join(lan.Run(ctx, "desktop", "stop", commuter).Failure(), lan.Run(ctx, "desktop", "start", commuter).Failure())
			case d.Role == history.Quiet:
				err = d.signIn(ctx, lan)
			}
			if err != nil {
				c.Log.Fail(history.Recovery, d.Name, "while its site was cut off: %v", err)
			}
		})
	})
	if err := c.Ask(ctx, "move", "watch", kept, "--id", "after-the-cut").Failure(); err != nil {
		c.Log.Fail(history.Outcomes, kept, "its move did not go on after the cut: %v", err)
	}
	l.each(func(d *desktop) {
		if d.Role != history.Ordered {
			d.operator.show(ctx) // for its stalls
		}
	})
	return err
}

// answerForAdmin does at each of a site's machines what the manual asks of an admin who works through a cut, until stop is called.
func (l *Load) answerForAdmin(ctx context.Context, site string) (stop func(), _ error) {
	listed := l.cluster.Ask(ctx, "operator", "list")
	id := adminsCredential.FindSubmatch(listed.Output)
	if id == nil {
		return nil, errors.Join(errors.New("no admin's credential is listed"), listed.Failure())
	}
	ctx, cancel := context.WithCancel(ctx)
	var answering sync.WaitGroup
	answering.Go(func() {
		for rig.Rest(ctx, 5*time.Second) {
			for _, dir := range l.cluster.Watcher.RunDirs(site) {
				_ = os.WriteFile(filepath.Join(dir, "trust-"+string(id[1])), []byte("\n"), 0o600) // its node may have just been killed
			}
		}
	})
	return func() { cancel(); answering.Wait() }, nil
}

var adminsCredential = regexp.MustCompile(`(?m)^(\S+) +admin +admin `)

// gather takes the desktop and its user to the first of the sites.
func (d *desktop) gather(ctx context.Context, sites []string) {
	var err error
	if o := d.operator; d.Role != history.Ordered {
		o.made++
		r := request{fmt.Sprint(o.Name, "-", o.made), sites[0]}
		if o.request(ctx, history.Request, r).Move != nil {
			o.requests = append(o.requests, r)
		}
		o.finish(ctx)
		err = d.Travel(d.Name, sites)
	} else if d.settle(ctx) != nil {
		err = d.Ask(ctx, "move", d.Name, sites[0]).Failure()
	}
	if err != nil {
		d.Log.Fail(history.Evidence, d.Name, "it could not be brought to %s: %v", sites[0], err)
	}
}

// signIn connects afresh, with the user's token and with one that is issued now.
func (d *desktop) signIn(ctx context.Context, admin rig.Shell) error {
	issued := d.Path(".toml")
	if r := admin.Run(ctx, "token", "issue", d.Name, "--for", "2m", "--out", issued); !tokenID.Match(r.Output) {
		return fmt.Errorf("no token was issued: %w", r.Failure())
	}
	for _, token := range []string{d.token, issued} {
		server, err := d.serve(ctx, token, history.KV, func(string) {})
		if err != nil {
			return err
		}
		briefly, cancel := context.WithTimeout(ctx, time.Second)
		answered := d.ping(briefly, server)
		cancel()
		if server.Stop(); answered == 0 {
			return errors.New("a new connection got no reply")
		}
	}
	return nil
}
