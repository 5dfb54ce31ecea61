package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// An inventory is what a cluster has before a sheet changes anything.
type inventory struct {
	sites    []string
	silent   []string
	drained  map[string]bool
	images   []*apiv1.Image
	desktops map[string]*apiv1.Desktop
	lost     map[string]bool // the names that are kept for desktops which may be recovered
	content  func(*apiv1.Image) (choice.Content, error)

	siteNames, imageNames, desktopNames, userNames spelling
}

// takeInventory does without sites that are silent. A desktop that is at one seems new, and its name is then refused.
func takeInventory(ctx context.Context, api *client.Client) (*inventory, error) {
	v := &inventory{drained: map[string]bool{}, desktops: map[string]*apiv1.Desktop{}, siteNames: spelling{}, imageNames: spelling{}, desktopNames: spelling{}, userNames: spelling{}}
	status, err := api.Status(ctx, &apiv1.StatusRequest{})
	if err != nil {
		return nil, err
	}
	for _, site := range status.GetSites() {
		if len(site.GetNodes()) == 0 { // it is still forming
			continue
		}
		v.sites, v.drained[site.GetName()] = append(v.sites, site.GetName()), site.GetDraining()
		v.siteNames.add(site.GetName())
	}
	images, err := api.ListImages(ctx, &apiv1.ListImagesRequest{})
	if err != nil {
		return nil, err
	}
	v.images, v.content = images.GetImages(), inspectOnce(ctx, api)
	for _, image := range v.images {
		v.imageNames.add(image.GetName())
	}
	desktops, err := api.ListDesktops(ctx, &apiv1.ListDesktopsRequest{WithDeleted: true})
	for _, d := range desktops.GetDesktops() {
		v.desktops[d.GetName()] = d
		v.desktopNames.add(d.GetName())
		v.userNames.add(d.GetUser())
	}
	v.addSilent(slices.Concat(desktops.GetUnreachableSites(), images.GetUnreachableSites()))
	return v, err
}

func (v *inventory) addSilent(sites []string) {
	v.silent = slices.Compact(slices.Sorted(slices.Values(append(v.silent, sites...))))
	for _, site := range v.silent {
		if !slices.Contains(v.sites, site) {
			v.sites = append(v.sites, site)
			v.siteNames.add(site)
		}
	}
}

// errIfSilent says which silent site a new desktop must wait for, if any.
func (v *inventory) errIfSilent(row sheet.Row) error {
	if slices.Contains(v.silent, row.Home) {
		return incomplete([]string{row.Home})
	}
	var names ledger.State
	for _, site := range v.sites {
		names.Directory.Sites = append(names.Directory.Sites, cluster.Site(site))
	}
	if registrar := names.Registrar(row.Name); slices.Contains(v.silent, string(registrar)) {
		return exitf(exitUnreachable, "desktop %s cannot be created until site %s can grant its name", row.Name, registrar)
	}
	return nil
}

// addLost adds the desktops that were lost with a site, and of which another has a copy.
func (v *inventory) addLost(ctx context.Context, api *client.Client) error {
	list, err := api.ListLostDesktops(ctx, &apiv1.ListLostDesktopsRequest{})
	v.lost = map[string]bool{}
	for _, d := range list.GetDesktops() {
		v.lost[d.GetName()] = v.lost[d.GetName()] || len(d.GetStandbySites()) > 0
	}
	v.addSilent(list.GetUnreachableSites())
	return err
}

// inspectOnce asks about each image once, whichever sites have it.
func inspectOnce(ctx context.Context, api *client.Client) func(*apiv1.Image) (choice.Content, error) {
	asked := map[string]func() (choice.Content, error){}
	return func(image *apiv1.Image) (choice.Content, error) {
		key := strings.Join(image.GetLayers(), " ")
		if asked[key] == nil {
			asked[key] = sync.OnceValues(func() (choice.Content, error) { return inspect(ctx, api, image) })
		}
		return asked[key]()
	}
}

// image returns nil if the site has none of that name.
func (v *inventory) image(site, name string) *apiv1.Image {
	if i := slices.IndexFunc(v.images, func(i *apiv1.Image) bool { return i.GetName() == name && i.GetSite() == site }); i >= 0 {
		return v.images[i]
	}
	return nil
}

// A step is what one row of a sheet asks for, with the flags in its empty cells, and its names as the cluster spells them.
type step struct {
	sheet.Row
	wish     guestWish
	chosen   guestChoice    // from the image, if nobody has named a guest
	existing *apiv1.Desktop // or nil
	waits    error          // for a silent site
}

// plan returns a step for each row, or else an error that joins one for each row that cannot be carried out.
// It tells respelled of each name that it takes for another.
func (v *inventory) plan(rows []sheet.Row, image string, flags guestWish, respelled func(typed, known string)) (steps []step, err error) {
	told := map[string]bool{}
	spell := func(names spelling, typed string) string {
		known := names.of(typed)
		if known != typed && !told[typed] {
			told[typed] = true
			respelled(typed, known)
		}
		return known
	}
	var faults []error
	for _, row := range rows {
		row.Name, row.Home, row.Work = spell(v.desktopNames, row.Name), spell(v.siteNames, row.Home), spell(v.siteNames, row.Work)
		row.User, row.Image = spell(v.userNames, row.User), spell(v.imageNames, cmp.Or(row.Image, image))
		if twin := cmp.Or(v.desktopNames.twin(row.Name), v.userNames.twin(row.User)); twin != "" {
			faults = append(faults, row.Errorf("the cluster has %s in several letter cases: spell it as one of them", twin))
			continue
		}
		v.userNames.add(row.User) // so a new user's first spelling holds for their other rows
		s := step{Row: row, existing: v.desktops[row.Name]}
		if s.existing == nil {
			s.waits = v.errIfSilent(row)
		}
		s.wish = guestWish{kind: cmp.Or(row.Guest, flags.kind, s.existing.GetGuest()), memory: cmp.Or(row.Memory, flags.memory)}
		if image := v.image(row.Home, row.Image); s.wish.kind == "" && image != nil {
			if s.chosen, err = v.chooseOn(image, flags); err != nil {
				faults = append(faults, row.Errorf("%w", err))
				continue
			}
			s.wish.kind = s.chosen.kind
		}
		if s.wish.kind == qemu.Command {
			s.wish.memory = config.Size(qemu.RoundMemory(int64(s.wish.memory)))
			s.wish.cpus, s.wish.sshKeys, s.wish.board = cmp.Or(row.CPUs, flags.cpus), flags.sshKeys, flags.board
			if s.wish.userData = flags.userData; row.SSHKeys != "" {
				s.wish.sshKeys = append(strings.Split(row.SSHKeys, "\n"), flags.sshKeys...)
			}
		} else {
			s.wish.profile = flags.profile
		}
		if err := v.check(s); err != nil {
			faults = append(faults, row.Errorf("%w", err))
		}
		steps = append(steps, s)
	}
	return steps, errors.Join(faults...)
}

// chooseOn chooses for a row that names no guest. Of the flags only a workload has a say, since the others are for whichever rows are virtual machines.
func (v *inventory) chooseOn(image *apiv1.Image, flags guestWish) (guestChoice, error) {
	if flags.profile != nil && choice.Harmless(*flags.profile) {
		return guestChoice{kind: standin.Command, args: *flags.profile}, nil
	}
	disk, err := v.content(image)
	if err != nil {
		return guestChoice{}, err
	}
	wish, err := guestWish{profile: flags.profile}.on(disk)
	if err != nil && disk.Bootable { // so the workload is for other rows
		return guestChoice{kind: qemu.Command}, nil
	} else if err != nil {
		return guestChoice{}, fmt.Errorf("image %s %w", image.GetName(), err)
	}
	return wish.choose(), nil
}

func (v *inventory) check(s step) error {
	for _, site := range []string{s.Home, s.Work} {
		if !slices.Contains(v.sites, site) {
			return fmt.Errorf("there is no site %s: the sites are %s", site, strings.Join(v.sites, ", "))
		}
	}
	switch g := s.wish.choose(); {
	case s.CPUs != 0 && g.kind == standin.Command:
		return fmt.Errorf("desktop %s is a %s, which has no CPUs to set: make its guest qemu, or empty the cell", s.Name, standin.Command)
	case s.SSHKeys != "" && g.kind == standin.Command:
		return fmt.Errorf("desktop %s is a %s, which takes no SSH key: make its guest qemu, or empty the cell", s.Name, standin.Command)
	case s.existing != nil:
		return s.checkExisting()
	case v.lost[s.Name]:
		return fmt.Errorf("desktop %s was lost with its site, and keeps its name: take the row out, or see 'desktop recover'", s.Name)
	case v.drained[s.Home]:
		return fmt.Errorf("site %s is drained, and takes no new desktop: see 'site undrain'", s.Home)
	case s.Image == "":
		return fmt.Errorf("desktop %s has no image: add an image column, or give --image", s.Name)
	case v.image(s.Home, s.Image) == nil && !slices.Contains(v.silent, s.Home):
		return fmt.Errorf("site %s has no image %s: see 'image list' and 'image push'", s.Home, s.Image)
	case g.kind == qemu.Command:
		return qemu.CheckHardware(int64(cmp.Or(g.memory, usualMemory)), g.args)
	}
	return nil
}

// checkExisting refuses to call a desktop done that differs from what was asked in a way that cannot be changed.
func (s step) checkExisting() error {
	d, w := s.existing, s.wish
	differs := func(has, asked string) error {
		return fmt.Errorf("desktop %s exists with %s, not %s: correct the row or the flag, or for memory and CPUs see 'desktop set'", s.Name, has, asked)
	}
	switch {
	case d.GetDeletion() != nil:
		return fmt.Errorf("desktop %s is deleted: take the row out, or see 'desktop restore' and 'desktop erase'", s.Name)
	case s.Image != "" && s.Image != d.GetImage():
		return differs("image "+d.GetImage(), s.Image)
	case w.kind != d.GetGuest():
		return differs("guest "+d.GetGuest(), w.kind)
	case w.memory != 0 && uint64(w.memory) != d.GetMemoryBytes():
		return differs(show.Bytes(d.GetMemoryBytes())+" of memory", show.Bytes(uint64(w.memory)))
	case (w.cpus != 0 || w.profile != nil) && d.GetGuestArgsDigest() == "":
		return fmt.Errorf("desktop %s exists, and site %s must be upgraded before its CPUs or workload can be compared", s.Name, d.GetSite())
	case w.cpus != 0 && w.cpus != int(d.GetCpus()):
		return differs(fmt.Sprint(d.GetCpus(), " CPUs"), fmt.Sprint(w.cpus))
	case w.board.Firmware != "" && string(w.board.Firmware) != d.GetFirmware():
		return differs("firmware "+d.GetFirmware(), string(w.board.Firmware))
	case w.board.Processor != "" && string(w.board.Processor) != d.GetProcessor():
		return differs("processor "+d.GetProcessor(), string(w.board.Processor))
	case (w.sshKeys != nil || w.userData != "") && guest.ArgsDigest(qemu.Settings{CPUs: int(d.GetCpus()), SSHKeys: w.sshKeys, UserData: w.userData}.Args()) != d.GetGuestArgsDigest():
		return differs("other SSH keys or user data", "these")
	case w.profile != nil && guest.ArgsDigest(*w.profile) != d.GetGuestArgsDigest():
		return differs("another workload", "this one")
	case s.SleepAfter != nil && *s.SleepAfter != d.GetSleepAfter().AsDuration():
		return fmt.Errorf("desktop %s exists, and differs from its row in when it sleeps: correct or empty the cell, or see 'desktop set --sleep-after'", s.Name)
	case s.User != "" && s.User != d.GetUser() && !s.halfMade():
		return fmt.Errorf("desktop %s exists, and is not user %s's: see 'desktop assign'", s.Name, s.User)
	}
	return nil
}

// halfMade reports whether the desktop was created for the row's user, by a run that ended before it was given to them.
func (s step) halfMade() bool { return s.User != "" && s.User == s.existing.GetIntendedUser() }

const (
	created      = "created"
	updated      = "updated"
	unchanged    = "unchanged"
	leftForLater = "left for another run"
)

// commute takes the row's times and days in this machine's zone. An empty cell leaves either as it is.
func (s step) commute() *apiv1.SetCommuteRequest {
	leaves := func(t sheet.TimeOfDay, was *durationpb.Duration) *durationpb.Duration {
		if !t.Known {
			return was
		}
		return durationpb.New(t.SinceMidnightUTC(time.Now()))
	}
	q := &apiv1.SetCommuteRequest{
		Name: s.Name, HomeSite: s.Home, WorkSite: s.Work,
		LeavesHome: leaves(s.LeavesHome, s.existing.GetLeavesHome()), LeavesWork: leaves(s.LeavesWork, s.existing.GetLeavesWork()),
	}
	q.UsualDays = daysInUTC(cmp.Or(s.Days, localDays(s.existing, time.Now())), q.GetLeavesHome(), time.Now())
	return q
}

func (s step) sleepAfter() *durationpb.Duration {
	if s.SleepAfter == nil {
		return nil
	}
	return durationpb.New(*s.SleepAfter)
}

func (s step) effect() string {
	switch d, c := s.existing, s.commute(); {
	case s.waits != nil:
		return leftForLater
	case d == nil:
		return created
	case s.halfMade(), d.GetHomeSite() != s.Home || d.GetWorkSite() != s.Work || !proto.Equal(d.GetLeavesHome(), c.GetLeavesHome()) || !proto.Equal(d.GetLeavesWork(), c.GetLeavesWork()),
		!proto.Equal(d.GetUsualDays(), c.GetUsualDays()):
		return updated
	}
	return unchanged
}

// apply binds each order to the desktop that the plan saw, or that the order before it left.
func (s step) apply(ctx context.Context, api *client.Client, same bool, notify func(string)) (err error) {
	var last desktopAnswer = &apiv1.GetDesktopResponse{Desktop: s.existing}
	switch effect, g := s.effect(), s.wish.choose(); {
	case effect == unchanged || effect == leftForLater:
		return s.waits
	case effect == created:
		if s.chosen.kind == standin.Command { // naming it would let it write over anything
			g.kind, g.args = "", s.chosen.args
		}
		var made *apiv1.CreateDesktopResponse
		made, err = api.CreateDesktop(ctx, &apiv1.CreateDesktopRequest{
			RequestId: client.NewID(), Name: s.Name, Site: s.Home, User: s.User, SameUser: same, Image: s.Image, MemoryBytes: g.memory, Guest: g.kind, GuestArgs: g.args,
			SleepAfter: s.sleepAfter(),
		})
		last = made
		notify(made.GetNotice())
		defer func() { err = cmp.Or(err, errIfSleepless(made.GetDesktop(), s.sleepAfter())) }() // once it has its commute
	case s.halfMade():
		last, err = api.AssignDesktop(ctx, &apiv1.AssignDesktopRequest{Name: s.Name, User: s.User, SameUser: same, Seen: s.existing.GetRevision()})
	}
	if err != nil {
		return err
	}
	commute := s.commute()
	commute.Seen = last.GetDesktop().GetRevision()
	set, err := api.SetCommute(ctx, commute)
	if err == nil && s.Days != 0 && set.GetUsualDays() == nil {
		return fmt.Errorf("desktop %s can have no usual days until its site is upgraded", s.Name)
	}
	return err
}
