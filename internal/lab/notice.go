package lab

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// This file tells nodes what a calendar lets them know beforehand. Their days, however short, count from midnight in UTC of 1970,
// so they have other names for the calendar's times and weekdays.

// wallAt returns a time of the timeline as nodes' clocks have it.
func (s *stage) wallAt(at time.Duration) time.Time { return s.wall.Add(s.start.Sub(s.began) + at) }

// giveRow gives nodes what the operator's sheet says of a regular.
func (s *stage) giveRow(ctx context.Context, p *person) error {
	q := &apiv1.SetCommuteRequest{Name: p.desktop.ID, HomeSite: string(p.Sheet.Home), WorkSite: string(p.Sheet.Office)}
	if usual := p.Sheet.Usual; usual != nil {
		q.LeavesHome, q.LeavesWork, q.UsualDays = s.timeOfDay(usual.Arrive), s.timeOfDay(usual.Leave), new(apiv1.Weekdays)
		for day := range usual.Days {
			if usual.Days[s.timeline.Weekday(day)] {
				leaves := s.wallAt(s.timeline.Midnight(day) + s.plan.LabTime(usual.Arrive))
				q.UsualDays.Days = append(q.UsualDays.Days, uint32(policy.Scale(s.plan.TimeScale).Weekday(leaves)))
			}
		}
	}
	_, err := ask(ctx, s.run, p.desktop.where, api.SetCommute, q)
	return err
}

func (s *stage) timeOfDay(sinceMidnight time.Duration) *durationpb.Duration {
	at := s.wallAt(s.timeline.Midnight(0) + s.plan.LabTime(sinceMidnight))
	return durationpb.New(s.trueTime(time.Duration(at.UnixNano())%s.plan.LabTime(scenario.Day)) % scenario.Day)
}

// book makes a booking. One that cannot be made before its day is over is dropped.
func (s *stage) book(ctx context.Context, d *desktop, step calendar.Step) {
	begins, ends := s.wallAt(s.timeline.Midnight(step.Day)), s.wallAt(s.timeline.Midnight(step.Day+1))
	ctx, cancel := context.WithTimeout(ctx, min(s.timeline.Midnight(step.Day+1), s.timeline.Length)-step.At)
	defer cancel()
	booking := &apiv1.Booking{
		Date: begins.UTC().Format(time.DateOnly), Site: string(step.Site), Home: step.Site == "", Begins: timestamppb.New(begins), Ends: timestamppb.New(ends),
	}
	if _, err := ask(ctx, s.run, d.where, api.Book, &apiv1.BookRequest{Name: d.ID, Bookings: []*apiv1.Booking{booking}}); err != nil {
		s.say("  a booking of %s was dropped: %v", d.Name, err)
	}
}

// announceReboots tells each desktop's site of the span in which a patch will reboot it, as the operator who publishes it would.
func (s *stage) announceReboots(ctx context.Context, e *calendar.Event) {
	for _, w := range s.timeline.Windows(e) {
		d, span := s.desktops[w.Person.Index], &apiv1.Span{From: timestamppb.New(s.wallAt(w.From)), Until: timestamppb.New(s.wallAt(w.Until))}
		if _, err := ask(ctx, s.run, d.where, api.ExpectReboot, &apiv1.ExpectRebootRequest{Name: d.ID, Reboot: span}); err != nil {
			s.log.Info("a reboot was not announced", "desktop", d.Name, "error", err)
		}
	}
}
