package cli

import (
	"cmp"
	"context"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// recoverAs is 'desktop recover --as'.
func recoverAs(ctx context.Context, api *client.Client, names []string, as, from string, yes bool, output func(proto.Message, func(io.Writer)) error) error {
	if len(names) != 1 {
		return exitf(exitUsage, "--as needs the name of one desktop")
	}
	plan, err := api.PlanCopy(ctx, &apiv1.PlanCopyRequest{Name: names[0], NewName: as})
	if err != nil {
		return errIfOlder(err, "the node that answered")
	}
	r := &apiv1.Recoveries_Recovery{Lost: plan.GetDesktop()}
	result, lost := &apiv1.Recoveries{Recoveries: []*apiv1.Recoveries_Recovery{r}}, []*apiv1.LostDesktop{r.GetLost()}
	if err := cmp.Or(keepFrom(lost, from), errIfNameTaken(ctx, api, as)); err != nil {
		return err
	}
	if !yes {
		return output(result, func(w io.Writer) {
			printLostDesktops(w, lost)
			show.Line(w, "")
			show.Line(w, "%s would boot from that checkpoint, with no user. %s and its standbys stay as they are.", as, names[0])
			printLaterSnapshots(w, lost, cloneAdvice)
			show.Line(w, "Nothing has changed. Add --yes to go ahead.")
		})
	}
	id := client.NewID()
	create, err := copyCheckpoint(ctx, api, r.GetLost(), "copy-"+id)
	if err != nil {
		return err
	}
	create.Name, create.RequestId = as, id
	answer, err := createOnPrivateImage(ctx, api, create)
	if r.Desktop = answer.GetDesktop(); err != nil {
		return err
	}
	return output(result, func(w io.Writer) {
		printState(w, r.GetDesktop())
		show.Line(w, "It has the disk of %s as of %s.", names[0], show.Time(bestCheckpoint(r.GetLost()).GetAsOf()))
		show.Line(w, "No token opens it. Give it to a new user with 'driftdesk desktop assign %s --user USER', and then run 'driftdesk token issue USER'.", as)
		printIsolation(w, r.GetDesktop())
		printLaterSnapshots(w, lost, cloneAdvice)
	})
}

func printIsolation(w io.Writer, d *apiv1.Desktop) {
	if d.GetNoOutward() {
		show.Line(w, "It has no outward network, since the original may be running. To allow that, stop it and run 'driftdesk desktop set %s --outward'.", d.GetName())
	}
}

// copyCheckpoint makes an image of a desktop's best checkpoint, on the next node that has the same if one's is unsound or it is away.
func copyCheckpoint(ctx context.Context, api *client.Client, d *apiv1.LostDesktop, image string) (_ *apiv1.CreateDesktopRequest, err error) {
	for _, c := range d.GetCheckpoints() {
		if c.GetRoot() != bestCheckpoint(d).GetRoot() {
			continue
		}
		var answer *apiv1.CopyCheckpointResponse
		answer, err = api.CopyCheckpoint(ctx, &apiv1.CopyCheckpointRequest{Checkpoint: c, Id: d.GetId(), Image: image})
		if code := connect.CodeOf(err); code != connect.CodeDataLoss && code != connect.CodeUnavailable {
			return answer.GetCreate(), errIfOlder(err, c.GetNode())
		}
	}
	return nil, err
}

// errIfOlder explains the answer of a node that does not know the call.
func errIfOlder(err error, node string) error {
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return exitf(exitRefused, "%s runs an earlier release, which makes no copies: upgrade its site, or use another", node)
	}
	return err
}
