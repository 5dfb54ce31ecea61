package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

// LoseSite ends a site while the disks of the quiet desktops are being written there, and follows the operator's steps to
// bring those back. The other desktops are elsewhere. In the end the site is switched on again, as by mistake.
func (l *Load) LoseSite(site string) {
	if err := l.loseSite(l.life, site); err != nil {
		l.cluster.Log.Fail(history.LostSite, "", "%v", err)
	}
}

func (l *Load) loseSite(ctx context.Context, site string) error {
	const writeFor, switchedOnFor = 12 * time.Second, 3 * rig.FailoverAfter
	c := l.cluster
	others := slices.DeleteFunc(c.Sites(), func(other string) bool { return other == site })
	users := slices.DeleteFunc(slices.Clone(l.desktops), func(d *desktop) bool { return d.Role == history.Ordered })
	lost := slices.DeleteFunc(slices.Clone(users), func(d *desktop) bool { return d.Role != history.Quiet })
	if err := errors.Join(moveAll(ctx, users, others[0]), moveAll(ctx, lost, site)); err != nil {
		return err
	}

	var writers sync.WaitGroup
	writing, stopWriting := context.WithCancel(ctx)
	for _, d := range lost {
		writers.Go(func() {
			d.disk.session(ctx, func(c *diskClient) {
				defer context.AfterFunc(writing, c.nbd.close)() // nobody is left to answer
				c.scribble(writing)
			})
		})
	}
	rig.Rest(ctx, writeFor)
	switchOn, err := c.Lose(site)
	stopWriting()
	if writers.Wait(); err != nil {
		return err
	}

	operator := c.Near(c.Nodes(others[0])[0])
	var declared struct{ Desktops []struct{ Name string } }
	if err := readAndConfirm(ctx, operator, "site", "declare-lost", site, "--switched-off", "--json").Decode(&declared); err != nil {
		return fmt.Errorf("declare %s lost: %w", site, err)
	}
	if len(declared.Desktops) != len(lost) {
		c.Log.Fail(history.LostSite, "", "%d desktops were at %s, and declare-lost lists %v", len(lost), site, declared.Desktops)
	}
	for _, d := range lost {
		if err := d.recover(ctx, operator); err != nil {
			return fmt.Errorf("recover %s: %w", d.Name, err)
		}
	}
	if err := switchOn(); err != nil {
		return err
	}
	rig.Rest(ctx, switchedOnFor)
	for _, d := range l.desktops {
		if d.Role == history.Ordered { // it has been erased
			err = errors.Join(err, d.create(ctx, others[1]))
		}
	}
	return errors.Join(err, moveAll(ctx, users, others[1]), rig.Eventually(ctx, c.Well))
}

// readAndConfirm gives an order as an operator does, with either release: first for its plan, and then with --yes.
func readAndConfirm(ctx context.Context, operator rig.Shell, args ...string) rig.Result {
	if plan := operator.Run(ctx, args...); plan.Failure() != nil {
		return plan
	}
	return operator.Run(ctx, append(args, "--yes")...)
}

func moveAll(ctx context.Context, desktops []*desktop, site string) error {
	var all sync.WaitGroup
	errs := make([]error, len(desktops))
	for i, d := range desktops {
		all.Go(func() {
			if err := d.Ask(ctx, "move", d.Name, site).Failure(); err != nil {
				errs[i] = fmt.Errorf("move %s to %s: %w", d.Name, site, err)
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// recover boots a lost desktop from its checkpoint, and logs what its disk then holds.
func (d *desktop) recover(ctx context.Context, operator rig.Shell) error {
	var answer struct {
		Recoveries []struct {
			Lost struct {
				Checkpoints []struct {
					AsOf time.Time `json:"as_of"`
				}
			}
		}
	}
	r := readAndConfirm(ctx, operator, "desktop", "recover", d.Name, "--json")
	if err := errors.Join(r.Failure(), r.Decode(&answer)); err != nil {
		return err
	}
	if len(answer.Recoveries) != 1 || len(answer.Recoveries[0].Lost.Checkpoints) == 0 {
		return fmt.Errorf("it names no checkpoint: %s", r.Output)
	}
	err := rig.Eventually(ctx, func(context.Context) error {
		if _, runs := d.Watcher.Where(d.Name); !runs {
			return errors.New("it does not run")
		}
		return nil
	})
	if err != nil {
		return err
	}
	d.disk.session(ctx, func(c *diskClient) {
		data := make([]byte, diskBytes)
		if err = c.nbd.do(nbdRead, 0, data); err == nil {
			asOf := history.At(answer.Recoveries[0].Lost.Checkpoints[0].AsOf)
			d.Log.Add(history.Recovered{At: history.Now(), Desktop: d.Name, AsOf: asOf, Versions: c.versions(slices.Concat(c.small, c.stretch), data, 0)})
		}
	})
	return err
}
