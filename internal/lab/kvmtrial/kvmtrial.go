// Package kvmtrial tests whether desktops can run and move under this machine's KVM, which the project's own tests have never had.
package kvmtrial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const (
	name          = "trial"
	longestFreeze = 500 * time.Millisecond
)

var sites = []cluster.Site{"here", "there"}

// A Trial boots a disk on a cluster of its own, and moves it to and fro.
type Trial struct {
	Dir         string
	Program     string // QEMU
	Disk        client.Source
	MemoryBytes uint64
	Moves       int
	Stay        time.Duration // before each move, and after the last
	Out         io.Writer
}

// Run fails unless every move arrives unchanged and in time, and the guest runs on. It leaves nothing behind but the logs of a failure.
func (t Trial) Run(ctx context.Context) (err error) {
	accelerator, err := qemu.TryKVM(ctx, t.Program)
	if err != nil {
		return err
	}
	dir, err := testbed.NewDir(t.Dir, "kvm-")
	if err != nil {
		return err
	}
	options := testbed.Options{Dir: dir, Loopback: true, QEMU: t.Program, QEMUAccel: qemu.OnlyKVM}
	for _, site := range sites {
		options.Sites = append(options.Sites, testbed.Site{Name: site, Nodes: cluster.MinNodes})
	}
	show.Line(t.Out, "Starting two sites on this machine, with %s.", accelerator)
	machines, err := testbed.Start(ctx, options)
	if err == nil {
		err = errors.Join(t.play(ctx, machines.Client(machines.Nodes(sites[0])[0])), machines.Close())
	}
	if err != nil {
		return fmt.Errorf("%w; the nodes' logs are in %s", err, filepath.Join(dir, "logs"))
	}
	show.Line(t.Out, `The guest ran on through %d moves under KVM, each with the same checksums at both ends. To use it, set qemu_accel = "kvm" on nodes like this one.`, t.Moves)
	return os.RemoveAll(dir)
}

func (t Trial) play(ctx context.Context, api *client.Client) error {
	if _, err := api.Import(ctx, name, "", t.Disk); err != nil {
		return fmt.Errorf("import the disk: %w", err)
	}
	_, err := api.CreateDesktop(ctx, &apiv1.CreateDesktopRequest{RequestId: name, Name: name, Image: name, Guest: qemu.Command, MemoryBytes: t.MemoryBytes})
	if err != nil {
		return fmt.Errorf("boot the disk: %w", err)
	}
	for i := 1; ; i++ {
		if err := t.stay(ctx, api); err != nil || i > t.Moves {
			return err
		}
		m, err := move(ctx, api, sites[i%len(sites)])
		if err != nil {
			return fmt.Errorf("move %d: %w", i, err)
		}
		show.Line(t.Out, "Move %d sent %s, with a freeze of %v.", i, show.Bytes(m.GetBytesSent()), m.GetFreeze().AsDuration().Round(time.Millisecond))
	}
}

func (t Trial) stay(ctx context.Context, api *client.Client) error {
	if err := clock.Sleep(ctx, t.Stay); err != nil {
		return err
	}
	found, err := api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name})
	switch d := found.GetDesktop(); {
	case err != nil:
		return err
	case d.GetState() != apiv1.DesktopState_DESKTOP_STATE_RUNNING:
		return fmt.Errorf("the desktop does not run: %s", cmp.Or(d.GetTrouble(), d.GetState().String()))
	case len(d.GetStalls()) > 0:
		return fmt.Errorf("the desktop has stood still or rebooted: %v", d.GetStalls()[0])
	}
	return nil
}

func move(ctx context.Context, api *client.Client, to cluster.Site) (*apiv1.Move, error) {
	id := client.NewID()
	if _, err := api.RequestMove(ctx, &apiv1.RequestMoveRequest{Id: id, Name: name, To: string(to)}); err != nil {
		return nil, err
	}
	m, err := api.FollowMove(ctx, name, id, nil)
	if err != nil || m.GetState() != apiv1.MoveState_MOVE_STATE_ARRIVED {
		return nil, cmp.Or(err, fmt.Errorf("it did not arrive: %s", m.GetReason()))
	}
	switch api.AwaitFullHash(ctx, m); {
	case !m.GetFullyHashed():
		return nil, errors.New("its source did not hash the whole memory")
	case !proto.Equal(m.GetSource(), m.GetDestination()):
		return nil, errors.New("the checksums differ at its two ends")
	case m.GetFreeze().AsDuration() > longestFreeze:
		return nil, fmt.Errorf("its freeze took %v", m.GetFreeze().AsDuration())
	}
	return m, nil
}
