# Costs that do not grow with the number of sites

## An idle node

`experiments/fleet/idle.sh` has sites of three nodes and three tiny desktops, and `usage.py` reads its report. Each figure is the median node or link of one run, at idle priority on a virtual machine of 32 cores whose load was 100 to 240.
So CPU compares within a row at best. Traffic is both ways, with headers.

| | 10 sites | 40 | 100 |
|---|---|---|---|
| a13456c3, over 30 s: CPU, ms a second | 28.7 | 22.5 | 21.1 |
| Anonymous memory, MiB | 26 | 34 | 27 |
| A site's WAN, bytes a second | 1,262 | 4,508 | **10,797** |
| Afterwards, over 162 s: CPU | 17.6 | 18.8 | 16.8 |
| Anonymous memory | 18 | 21 | 25 |
| A site's WAN | 1,241 | 2,175 | 2,392 |

I expected CPU to grow, and it did not: it is the site's own heartbeats and pings. Memory is lower in the second set because the longer run includes a trim. It grows by about 80 KiB for each site.

Traffic grew by 106 bytes a second for each site, since each renewed a lease with every other every 5 s. That pace was chosen for a lease of a minute, and the lease is now a week.

| Option | Verdict |
|---|---|
| Renew only with a majority | It still grows, and a desktop's standby may be at any site |
| Pass leases on through other sites | A lease counts from its holder's own request, so this needs a new rule and a model |
| Slow all renewals down as the cluster grows | The event of a site's silence would come minutes late |
| Keep the pace with the two sites whose silence this one reports, and share six sites' worth among the rest | Chosen. Nothing changes up to nine sites, or with a lease of a minute |

No rule changes, since none says when a lease is renewed. Among 100 sites most leases are renewed every 81 s. So the alarm at a site that is cut off comes after 106 s and not 30, and a change of the lease's length takes that much longer to spread.
The full pace returns while a lost site may still be on, since any grant may bring the word that it is off.
Followers also fetched all their leader's leases each second over the LAN. They now fetch those of the last 5 s, unless they lack one.

Traffic still doubles from 10 sites to 40. By reading, that is knocks: a path that has been unused for 30 s is tried whenever a renewal or a roster's digest takes it, and among 10 sites few are unused for so long. That cost is for each message, so it has a ceiling. I did not count them.

## A list in one round

The merge of the core had dropped two things from `desktop list`: its short rows, and the hails by which a site that is down is given up within a second. So it waited 4 s for such a site.
It also asked every site for all its names again, to catch desktops that had moved between two answers. The core had cut that down with digests of the names.

Each site now says which desktops have lately left it, so the second round is not needed at all. A desktop that is missing has left some site, which says where to. Only those are asked for again, by name and at those sites, and usually there are none.
Other callers keep both rounds and their patience, since tokens and erasures rest on them. So does `desktop list --json`.

| 100 sites and 50,000 desktops, with no round trips, on three busy cores | ms |
|---|---|
| `BenchmarkListOfAHundredSites`, two rounds of short rows | 806 |
| One round | 259 |
| `BenchmarkListOf50000Desktops`: the command, and the node's answer to it | 287 |

`experiments/fleet/hundred.toml` has 100 sites of real daemons, up to 80 ms apart, with one cut off. It has 5,000 desktops, since 50,000 did not fit in my share of the machine.
`operate.py` ran each command four times, two seconds apart, so connections between nodes were used again. The daemons were at idle priority, under a load of 430 to 570.

| Seconds | Quickest | Slowest |
|---|---|---|
| `status` | 0.47 | 0.82 |
| `desktop list` | 0.48 | 0.53 |
| The same with a13456c3's command, which asks for the full list, twice | 4.40 | 4.41 |
| A search | 0.51 | 0.62 |
| `rush report` | 0.39 | 0.69 |
| The console's first page | 0.51 | 0.76 |

Only the list's answer grows much with desktops. The benchmarks above would add 0.3 to 0.5 s at 50,000, which is about the whole second. That has not been run.
