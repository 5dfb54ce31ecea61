package policy

import "math/rand/v2"

// A streak is a run of ticks in which there has been something to do.
type streak struct {
	site  *site // the latest
	began Ticks
}

// holds adds a tick, and reports whether to act. The site must have answered during the streak, and still be answering.
func (k *streak) holds(now Ticks, s *site, dwell Ticks) bool {
	if k.site == nil {
		k.began = now
	}
	k.site = s
	return s != nil && now-k.began >= dwell && s.heard >= k.began && s.missed == 0
}

// A backoff doubles a wait with each failure, until there has been none for twice the longest wait.
type backoff struct {
	count int
	until Ticks
}

// extend returns the wait. Its random part keeps users who were refused together from coming back together.
func (b *backoff) extend(now Ticks, random *rand.Rand, longest, least Ticks) Ticks {
	b.forget(now, longest)
	wait := min(firstBackoff<<min(b.count, 16), longest)
	wait = max(wait, least) + Ticks(random.IntN(int(wait)/2))
	b.count, b.until = b.count+1, now+wait
	return wait
}

func (b *backoff) forget(now, longest Ticks) {
	if now > b.until+2*longest {
		b.count = 0
	}
}
