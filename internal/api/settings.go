package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func (s *server) ListSettings(ctx context.Context, q *apiv1.ListSettingsRequest) (*apiv1.ListSettingsResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	answer := new(apiv1.ListSettingsResponse)
	answer.Sites, answer.UnreachableSites = fleet.Collect(ctx, sites, fleet.UnlessDown(s.fleet, s.settingsAt))
	return answer, nil
}

// settingsAt returns a list of one.
func (s *server) settingsAt(ctx context.Context, site cluster.Site) ([]*apiv1.SiteSettings, error) {
	if site != s.self.Site() {
		answer, err := fleet.ListAt(ctx, s.fleet, site, fleet.Peer.ListSettings, &apiv1.ListSettingsRequest{Site: string(site)})
		return answer.GetSites(), err
	}
	s.Site.Refresh(ctx)
	var found []*apiv1.SiteSettings
	err := s.local.Read(func(state *ledger.State) { found = append(found, describeSettings(state, s.Site.Agent.Settings())) })
	return found, err
}

func describeSettings(state *ledger.State, inForce *settings.InForce) *apiv1.SiteSettings {
	all := &apiv1.SiteSettings{Site: string(state.Site), LongestLease: durationpb.New(state.SiteLeases.Longest)}
	for _, setting := range settings.All {
		c := setting.Choose(state)
		one := &apiv1.Setting{Key: setting.Key, Value: setting.Text(inForce.Agreed), Source: string(c.Source), By: c.Order.By, DifferingFiles: map[string]string{}}
		if c.Source == settings.Default && !setting.IsDefault(inForce.Agreed) { // its ledger has yet to carry it over
			one.Source = string(settings.Files)
		}
		for _, d := range setting.Dissents(state) {
			one.DifferingFiles[string(d.Node)] = d.Text
		}
		all.Settings = append(all.Settings, one)
	}
	for _, o := range state.Settings.Orders {
		if o.Issued.After(all.GetLatest().AsTime()) {
			all.Latest = timestamppb.New(o.Issued)
		}
		if o.Site == "" || o.Site == state.Site {
			all.Orders = append(all.Orders, &apiv1.SettingOrder{Key: o.Key, Site: string(o.Site), Value: o.Value, Issued: timestamppb.New(o.Issued)})
		}
	}
	return all
}

// settingsRevision is a date after every order of the sites that answer, whatever the clocks say.
func (s *server) settingsRevision(ctx context.Context) *apiv1.GetRevisionResponse {
	r := revision.Revision{At: time.Now()}
	for _, answer := range fleet.Glean(ctx, s.fleet.Sites(), lookWithin, s.settingsAt) {
		for _, site := range answer {
			if latest := site.GetLatest().AsTime(); !r.At.After(latest) {
				r.At = latest.Add(time.Microsecond)
			}
		}
	}
	return r.Answer()
}

// SetSetting records the order here, and then watches it spread to the sites that it is for.
func (s *server) SetSetting(ctx context.Context, q *apiv1.SetSettingRequest) (*apiv1.SetSettingResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	order, err := s.settingOrderOf(ctx, q)
	if err != nil {
		return nil, err
	}
	if err := s.errIfLengthensAlone(ctx, order); err != nil {
		return nil, err
	}
	if err := s.local.Give(ctx, s.local.Order(ctx, ledger.SetSetting{Order: order}, order.Event().Subject)); err != nil && !errors.Is(err, ledger.ErrExists) {
		return nil, err
	}
	answer := new(apiv1.SetSettingResponse)
	var late error
	answer.Sites, answer.UnreachableSites, late = fleet.CollectOrder(ctx, sites, fleet.UnlessDown(s.fleet, func(ctx context.Context, site cluster.Site) ([]*apiv1.SiteSettings, error) {
		return s.awaitSetting(ctx, site, order)
	}))
	return answer, late
}

func (s *server) settingOrderOf(ctx context.Context, q *apiv1.SetSettingRequest) (o ledger.SettingOrder, err error) {
	o = ledger.SettingOrder{Key: q.GetKey(), Site: cluster.Site(q.GetSite()), Value: q.GetValue(), By: auth.CallerOf(ctx).Name, Warrant: auth.CallerOf(ctx).Warrant(q)}
	if q.GetUnset() == (o.Value != "") {
		return o, fault.Invalid(`give either a value or else "unset": true, and not both`)
	}
	if err := settings.CheckOrder(o.Key, o.Site, o.Value); err != nil {
		return o, fault.Invalid("%v", err)
	}
	s.Site.Do(func() {
		err = settings.CheckBeside(s.Site.Agent.Settings().Agreed, s.Site.Agent.State(), o)
	})
	if err != nil {
		return o, fault.Invalid("%v", err)
	}
	if o.Issued, err = revision.GivenAt(q); err != nil {
		return o, err
	}
	if !o.Warranted(s.Roster, time.Now()) {
		return o, fault.Invalid("the order's signature is for an earlier date: pass on the revision that GetRevision gives")
	}
	return o, nil
}

// errIfLengthensAlone refuses what may lengthen the lease unless most sites will hear of it. It would have no effect before they do.
func (s *server) errIfLengthensAlone(ctx context.Context, o ledger.SettingOrder) error {
	var lease config.Duration
	if o.Key != settings.SiteLease || lease.UnmarshalText([]byte(o.Value)) == nil && lease <= s.Site.Agent.Settings().SiteLease {
		return nil
	}
	if found, silent := fleet.Collect(ctx, s.fleet.Sites(), fleet.UnlessDown(s.fleet, s.settingsAt)); len(found) <= len(silent) {
		return fault.Errorf(connect.CodeFailedPrecondition, "%s can be lengthened or unset only while most sites answer and are upgraded, since they grant it; there is no answer from %s", o.Key, prose.Enumerate(silent))
	}
	return nil
}

// awaitSetting returns a site's settings once it has had an order.
func (s *server) awaitSetting(ctx context.Context, site cluster.Site, order ledger.SettingOrder) ([]*apiv1.SiteSettings, error) {
	for {
		found, err := s.settingsAt(ctx, site)
		if err != nil {
			return nil, err
		}
		for _, one := range found {
			for _, o := range one.GetOrders() {
				theirs := ledger.SettingOrder{Key: o.GetKey(), Site: cluster.Site(o.GetSite()), Value: o.GetValue(), Issued: o.GetIssued().AsTime()}.Stamp()
				if theirs == order.Stamp() {
					return found, nil
				} else if order.Stamp().GivesWayTo(theirs) {
					return nil, fmt.Errorf("%s at site %s %w: look at it again before you repeat the order", order.Key, site, ledger.ErrOvertaken)
				}
			}
		}
		if err := clock.Sleep(ctx, port.Repeat); err != nil {
			return nil, err
		}
	}
}
