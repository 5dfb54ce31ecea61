# Whose bytes go, when the link is too small

## The problem

The released policy had 97% on time at the assumed load, 73% with a tenth more commuters and 59% with a quarter more, where the link could serve 96%.
It refreshed the standby that lacked most. On a full link that leaves every standby equally stale, and everyone is late together.

Fewer bytes were no way out. Text already costs 1,034 bytes a page, and a touch 4 more than its own. On a real crowded day the link was 98.8% full.

## Method

Commit b643f52 has every candidate behind an environment variable, and 1f7a153 keeps the winners. Each was played in the simulator on the four day files, and on whole-rush.toml at true size.
I searched mostly on seeds 11 to 13, and report seeds 1 to 3. Four figures in a row below are day, day-crowded, day-churned and day-lifelike.

## Copying ahead

**Cheapest whole day first** is most of the gain. A desktop's cost is what its standby lacks plus what it will change before it leaves. The cheap ones are finished, and the dearest are given up.

**Which pages wait.** I expected a page's own count of changes to be enough to tell whether it would change again. It gave 93.0, 86.4, 71.8 and 86.3, which on day.toml is worse than the release.
Small writes are scattered over all memory, so most pages change twice by chance, and were held back as if they recurred. Not counting the first two repeats gave 96.2, 89.7, 75.7 and 92.2. The offset ended at 1.5.

To see what better prediction could be worth, I gave the policy each page's true rate. Only day-lifelike gained, to 96.2.
A sketch of which sectors of a page change would tell touches from rewrites. I estimate one point on that file, and did not build it.

**Learning when each desktop leaves** is worth nothing that I can measure on these files, and nor is counting the bytes already sent. Everybody in them leaves in the same two hours.
The learning stays because real sites have shifts and weekends. No scenario shows that yet.

## Moves

| Order | Result |
|---|---|
| Shortest first, with no due time | First visits share the link, and nearly all miss. |
| Moore-Hodgson's set, earliest due first | Three points more. But at true size a regular waits over ten minutes behind first visits. |
| The same set, shortest first, with a size multiplied by (slack / due)³ | Chosen. Regulars wait seconds, and a first visit takes the link when it must. |
| The same, with fewer lanes for short moves | Five points fewer. Each move spends most of its time in round trips. |
| Lanes that taper along the queue, or a cap on the size that may pass | Both lost. |

Late moves go behind useful copying ahead, and must still arrive. My first rule moved them to the front after 30 minutes, in order of request. That brought the cliff back: two of the crowded loads fell to 83 and 75.
A late first visit is dozens of regulars' bytes, and it took them in the middle of the rush. They now wait two hours, which is the rush, and after four the oldest takes a quarter of the link.

A late user's screen is counted too: the move goes first if the screen would take as much in an hour as the move has left.

Raising the share of the link that flows are granted from 94.5% to 95.8% gave 0.3 points in the simulator. I left it, since a real link is already full and a freeze would pay for the queue.

## Fairness

From the fifth late trip in a row, each one makes a desktop four times cheaper. My first version counted all trips, and a simulated week gave exactly the same figures with the rule and without it.
I took that for a link with room. In fact the rule never fired: heavy users were on time each morning and late each evening. So the trips from each site are now counted apart.

| A week, seed 1 | Late on the same trip all 7 days, at 1.25 and 1.5 times the load | Mean on time at 1.25 | At 1.5 |
|---|---|---|---|
| All trips counted | 12 and 79 | 95.8 | 92.4 |
| Each site's, from the second | 0 and 0 | 95.8 | 90.3 |
| From the third | 0 and 0 | 95.8 | 91.4 |
| From the fourth | 0 and 0 | 95.8 | 91.5 |

At 1.5 times the load, the day on which the heavy users get their turn falls to 85%, because they all get it at once. Spreading those turns would be better, and is not done.
I kept the fifth, the rarest that still fits in a week. That also leaves the fifth day, which the other figures measure, without such a turn, so `docs/performance.md` gives the week too.

## What was still missed

[late-moves](late-moves.md) takes this up. At 1.25 times the load the fifth day has 95.8% against a goal of 96, and with screens 91.1% against 92. I did not try serving a copy from another site's standby:
downtown's uplink is the bottleneck, and every copy into downtown crosses it whoever sends.
