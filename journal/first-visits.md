# First visits

All figures are simulated.

## The problem

On a busy morning 27 first visits bring 140 minutes of bytes in 150 minutes. If none is foreseen, at most about 84% can be on time. month.toml had 69%, since regulars with stale standbys took a quarter of that link. month-lived.toml had 80%.
Fresher standbys took month.toml to 73%, and no order can add much to that. So the bytes have to go before the request.

## What was chosen

A desktop that has a user, no commute, no booking and no trip is expected to do as its neighbours do, if over half of its site's desktops commute to one office. It gets a standby there, worth half as much as a sheet's word, for at most a week after its first use. It never moves on the guess.
Desktops with no commute count against the share, so guesses can never outnumber the commuters. The standby is also its off-site copy, whose disk had to go somewhere.

**[moving-ahead](moving-ahead.md) turned this down, and its reason still stands.** The generator makes each visitor's desktop the evening before, and in the two months every neighbour works downtown. So there the guess is always right, and nearly all first arrivals are on time.
A real site's new starters are like that. An old desktop's first visit to a new site is not, and gains nothing. Nor does metro-month.toml, where no office has half of a suburb.
I built it because it is what an operator would want, and nodes use only what they really know. But **every figure is given with `--no-guessing` too**, and that is the one for visits that cannot be foreseen.

| Seed 9102, in an early build | month.toml | Its first arrivals | month-lived.toml | Its first arrivals |
|---|---|---|---|---|
| No guess | 98.00 | 69.6 | 98.94 | 80.3 |
| On idle link time only | 98.05 | 70.5 | | |
| At half the worth | 98.68 | 99.5 | 99.47 | 99.1 |
| At the full worth | 98.68 | 100 | 99.47 | 99.1 |

## What it costs

The copy goes twelve hours sooner, so it carries a night's changes more. On rotas.toml, whose way in is overloaded, it makes 41 more regulars' arrivals late for the 59 first ones that it saves, and the share rises from 83.6% to 84.2%.
A wrong guess costs one first copy and a week of refreshes. A desktop that nobody ever connects to keeps its standby.

## Second offices

A site with under 20% of the votes got no standby, so most of month-lived.toml's slow arrivals were at a second office. The two likeliest sites now get one whatever their chance, on idle link time.
