package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/lifetime"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
)

const defaultMemory = 256 << 20

// finishWithin is how long a creation goes on after its caller has given up, so that a desktop which has been made gets its user.
const finishWithin = 20 * time.Second

// outlasting returns a context that ends some time after ctx does, or with the daemon.
func outlasting(ctx context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	later, cancel := lifetime.Outlast(ctx)
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(by, cancel) })
	return later, func() { stop(); cancel() }
}

// CreateDesktop goes to the site asked for, which claims the name, and then to the host, which knows how the boot goes.
func (s *server) CreateDesktop(ctx context.Context, q *apiv1.CreateDesktopRequest) (*apiv1.CreateDesktopResponse, error) {
	if err := cmp.Or(field.CheckName("desktop", q.GetName()), field.CheckName("image", q.GetImage()), field.CheckUser(q.GetUser()), checkSleepAfter(q.GetSleepAfter()), field.SettleID(&q.RequestId)); err != nil {
		return nil, err
	}
	site, err := s.fleet.ChooseSite(q.GetSite())
	if err != nil {
		return nil, err
	}
	q.Site = string(site)
	caller := ctx
	ctx, release := outlasting(caller, finishWithin) // also of the names that create holds
	defer release()
	id := desktopID(q.GetName(), q.GetRequestId())
	switch d := s.Site.Record(q.GetName()); {
	case d.Presence == ledger.Resident && d.Spec.ID == id:
	case site != s.self.Site():
		return fleet.AtSite(caller, s.fleet, site, fleet.NoHedge, fleet.Peer.CreateDesktop, q)
	default:
		spec, err := s.specify(caller, id, q)
		if errors.Is(err, guest.ErrNoEmulator) {
			return s.createElsewhere(caller, q, spec.Args, err)
		} else if err != nil {
			return nil, err
		}
		end, err := s.crowd.Creates.Admit(caller)
		if err != nil {
			return nil, err
		}
		defer end()
		defer s.outlastCaller(ctx, q.GetName(), id)
		if err := s.create(ctx, caller.Err, spec, q); errors.Is(err, ledger.ErrExists) {
			if found, _ := s.fleet.Locate(ctx, q.GetName()); found.ID != id { // or else an earlier try has made it at another site
				return nil, cmp.Or(s.nameKept(ctx, q.GetName()), err)
			}
		} else if err != nil {
			return nil, err
		}
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.CreateDesktop, q, func() (*apiv1.CreateDesktopResponse, error) {
		d, ofUser, err := s.handOver(ctx, q, id)
		notices := slices.DeleteFunc([]string{notice(q, d), ofUser, s.Immobile(int64(d.GetMemoryBytes()))}, func(n string) bool { return n == "" })
		return &apiv1.CreateDesktopResponse{Desktop: d, Notice: strings.Join(notices, "; ")}, err
	})
}

// handOver gives a new desktop to its user, if it has one, and waits for its boot. The notice is about that user.
func (s *server) handOver(ctx context.Context, q *apiv1.CreateDesktopRequest, id string) (_ *apiv1.Desktop, notice string, err error) {
	first := &apiv1.AssignDesktopRequest{Name: q.GetName(), User: q.GetUser(), SameUser: q.GetSameUser(), Seen: revision.Of(&ledger.Desktop{Spec: ledger.Spec{ID: id}})}
	if err := revision.ErrIfAnother(first, s.Site.Record(q.GetName())); err != nil {
		return nil, "", err
	}
	if notice, err = s.assignCreated(ctx, first); err != nil {
		return nil, "", err
	}
	d, err := s.Booted(ctx, q.GetName())
	return d, notice, err
}

// createElsewhere passes the request to a node that may be able to run its kind of guest, since this one cannot.
// Each node that fails so tells the ledger first, and so is asked once.
func (s *server) createElsewhere(ctx context.Context, q *apiv1.CreateDesktopRequest, args string, why error) (*apiv1.CreateDesktopResponse, error) {
	if err := s.Site.ReportUnable(ctx, guest.Unable(s.Guests)); err != nil {
		return nil, err
	}
	var able []cluster.Node
	if err := s.local.Read(func(state *ledger.State) { able = state.Able(ledger.Spec{Guest: q.GetGuest(), Args: args}) }); err != nil {
		return nil, err
	}
	if len(able) == 0 || slices.Contains(able, s.self) { // then it is this desktop that does not start, or the ledger is too old to say
		return nil, why
	}
	return fleet.AtNode(ctx, s.fleet, able[0], fleet.Peer.CreateDesktop, q)
}

// desktopID is the same for each repeat of a request, and differs between names even if their requests' IDs do not.
func desktopID(name, request string) string {
	sum := sha256.Sum256([]byte(name + "/" + request))
	return hex.EncodeToString(sum[:8])
}

// create returns once the name has been granted to the desktop with the spec's ID.
func (s *server) create(ctx context.Context, givenUp func() error, spec ledger.Spec, q *apiv1.CreateDesktopRequest) error {
	var assign *ledger.SetUser
	var finding errgroup.Group
	if q.GetUser() != "" {
		finding.Go(func() error {
			c, err := s.namesakes(ctx, q.GetUser()).assign(&ledger.Desktop{Name: q.GetName()}, q.GetSameUser())
			assign = &c
			return err
		})
	}
	if err := cmp.Or(s.reserveNames(ctx, q), finding.Wait()); err != nil {
		return err
	}
	name, id := q.GetName(), spec.ID
	var spent error
	if err := s.local.Read(func(state *ledger.State) { spent = state.ErrIfSpent(name, id) }); err != nil || spent != nil {
		return cmp.Or(err, spent)
	}
	if err := s.rescue.ErrIfRecoverable(ctx, name); err != nil {
		return err
	}
	order := ledger.Create{Name: name, Spec: spec, User: q.GetUser(), Assign: assign, SleepAfter: time.Duration(s.Site.Agent.Settings().SleepAfter)}
	if q.GetSleepAfter() != nil {
		if order.SleepAfter = q.GetSleepAfter().AsDuration(); order.SleepAfter > 0 {
			if err := s.errIfNoSleep(); err != nil {
				return err
			}
		}
	}
	if key, seen, err := revision.SeenDesktop(q); err != nil {
		return err
	} else if seen != nil && key != name {
		return revision.ErrMalformed(q.GetSeen())
	} else if seen != nil {
		order.Expected = cluster.Epoch(seen.Revision) + 1
	}
	if err := givenUp(); err != nil {
		return err
	}
	if err := s.local.Apply(ctx, order, name); err != nil {
		return err
	}
	began := time.Now()
	return s.local.Until(ctx, name, func() (bool, error) {
		var d *ledger.Desktop
		var claimed bool
		var registrar cluster.Site
		err := s.local.Read(func(state *ledger.State) {
			d, claimed, registrar, spent = state.Desktop(name), state.Claims[name].ID == id, state.Registrar(name), state.ErrIfSpent(name, id)
		})
		switch {
		case err != nil:
			return false, err
		case claimed && time.Since(began) > fleet.SettleWithin:
			return false, fault.Unavailable("desktop %s will be created once site %s has granted its name and site %s has room", name, registrar, s.self.Site())
		case claimed:
			return false, nil
		case spent == nil && d.Spec.ID != id:
			return false, fmt.Errorf("desktop %s %w", name, ledger.ErrExists)
		}
		return spent == nil, spent
	})
}

// specify writes a virtual machine that it has chosen into the request, for whichever node that is passed on to.
func (s *server) specify(ctx context.Context, id string, q *apiv1.CreateDesktopRequest) (spec ledger.Spec, err error) {
	image, err := s.images.Resolve(ctx, q.GetImage())
	if err != nil {
		return spec, err
	}
	if image.Private && !q.GetPrivateImage() {
		return spec, images.ErrPrivate(q.GetImage())
	} else if q.GetPrivateImage() && !image.Private {
		return spec, fault.Invalid("image %s is shared, and private_image would erase it with the desktop: leave that out, or import the disk as private", q.GetImage())
	}
	spec = ledger.Spec{
		ID: id, Guest: q.GetGuest(), Args: q.GetGuestArgs(), Image: q.GetImage(), Private: q.GetPrivateImage(), Layers: image.Layers, DiskBytes: image.Size,
		MemoryBytes: int64(min(cmp.Or(q.GetMemoryBytes(), defaultMemory), math.MaxInt64)),
	}
	if spec.Guest == "" && choice.Harmless(spec.Args) {
		spec.Guest = standin.Command
	} else if spec.Guest == "" {
		content, err := s.images.Inspect(ctx, image.Layers)
		if err != nil {
			return spec, err
		}
		if spec.Guest, spec.Args, err = choice.Choose(content, spec.Args); err != nil {
			return spec, fault.Invalid("image %s %w", spec.Image, err)
		}
	}
	if spec.Guest == qemu.Command {
		q.Guest, spec.MemoryBytes = spec.Guest, qemu.RoundMemory(spec.MemoryBytes)
		if err := s.fitBoard(ctx, &spec, q.GetMemoryBytes() != 0); err != nil {
			return spec, err
		}
	}
	driver, ok := s.Guests[spec.Guest]
	if !ok {
		return spec, fault.Invalid("there is no guest %.80q: %s has %s", spec.Guest, s.self, prose.Enumerate(slices.Sorted(maps.Keys(s.Guests))))
	}
	if err := driver.Check(guest.Config{ID: id, Desktop: q.GetName(), MemoryBytes: spec.MemoryBytes, Args: spec.Args}); err != nil {
		return spec, fault.Invalid("desktop %s: %w", q.GetName(), err)
	}
	return spec, nil
}

func notice(q *apiv1.CreateDesktopRequest, d *apiv1.Desktop) string {
	if d.GetGuest() != standin.Command || d.GetGuestArgsDigest() == guest.ArgsDigest(q.GetGuestArgs()) {
		return ""
	}
	return choice.Notice(q.GetImage(), d.GetName())
}

// outlastCaller waits for the boot of a new desktop whose caller has hung up. The work goes on regardless, so its turn must too.
// Otherwise a crowd of callers with deadlines would each begin a create at their last instant, and make way for the next.
func (s *server) outlastCaller(call context.Context, name, id string) {
	if call.Err() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.serving, pace.LongestIntake)
	defer cancel()
	_ = s.local.CatchUp(ctx) // after an error of either, the next create has its turn
	_ = s.local.Until(ctx, name, func() (over bool, err error) {
		err = s.local.Read(func(state *ledger.State) {
			d := state.Desktop(name)
			over = state.Claims[name].ID != id && (d.Spec.ID != id || !d.InUse() || d.Started || d.Stopped)
		})
		return over, err
	})
}
