package main

import (
	"cmp"
	"slices"
	"time"
)

// payloadShare is what is left of a frame of 1,514 bytes after the headers of Ethernet, IP and TCP with timestamps.
const payloadShare = 1448.0 / 1514

// A link is the path that all moves share.
type link struct {
	bytesPerSecond    float64
	roundTrip, onTime time.Duration
}

// ideal returns how long each trip would take on a link that loses nothing and is never idle while one waits, and that
// always serves the one with least left to send. Each sends the bytes that it really sent, and then pays the cutover's
// one and a half round trips. No order has a lower mean, or ends sooner.
func (l link) ideal(trips []trip) []time.Duration {
	type job struct {
		index int
		left  time.Duration
	}
	var coming, waiting []job
	for i, t := range trips {
		coming = append(coming, job{i, time.Duration(float64(t.GetBytesSent()) / l.bytesPerSecond * float64(time.Second))})
	}
	due := func(j job) time.Time { return trips[j.index].requested() }
	slices.SortFunc(coming, func(a, b job) int { return due(a).Compare(due(b)) })
	took := make([]time.Duration, len(trips))
	var now time.Time
	for len(coming)+len(waiting) > 0 {
		if len(coming) > 0 && (len(waiting) == 0 || due(coming[0]).Before(now.Add(waiting[0].left))) {
			if len(waiting) > 0 {
				waiting[0].left -= due(coming[0]).Sub(now)
			}
			now, waiting, coming = due(coming[0]), append(waiting, coming[0]), coming[1:]
			slices.SortFunc(waiting, func(a, b job) int { return cmp.Compare(a.left, b.left) })
			continue
		}
		now = now.Add(waiting[0].left)
		took[waiting[0].index] = now.Sub(due(waiting[0])) + l.roundTrip*3/2
		waiting = waiting[1:]
	}
	return took
}
