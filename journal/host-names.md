# Host names

**Problem.** With nodes known by name, a name server that was away for 110 s rebooted every desktop of a healthy site. `wan` kept a looked-up address
for a minute and then dropped datagrams until the next lookup worked, so leases lapsed. A lookup that took 3 s did the same for 3 s each minute, since it ran on the sending path.
It also used only a name's first address, so a name with an IPv6 address on which the node did not listen never worked. The alarm then advised `site recover`, which can lose writes.

**Lookups.** One resolver for the process keeps the last good answer without limit, and refreshes in the background. A limit on staleness, as RFC 8767 has, protects against
an address that has passed to a stranger. Our peers prove their keys, so a limit would only turn a long outage into a reboot. For the same reason "no such host" keeps the old addresses too:
a name server that has lost its zone says just that. Three siblings turned up on the way:

- A daemon that restarts during the outage has nothing in memory, and a restart is meant to be harmless. So the addresses are saved.
- A node may never have talked to the site that a move now goes to. So every name in the roster is looked up once ahead. Refreshing them all was rejected: at 1,000 nodes it is 30,000 lookups a second.
- Go's resolver returns the IPv6 addresses alone, with no error, when only the IPv4 query fails. A family that vanishes is therefore confirmed by a strict lookup.
  Looking the families up separately was rejected, because each would walk the search list by itself, and a short name could then mix two hosts.

**Several addresses.** TCP races them. UDP has no handshake, and three ways to choose were weighed:

| Way | Why not |
|---|---|
| Always send to all | Doubles the last delta and users' traffic on the uplink |
| Send to the address that the peer's packets come from | The kernel picks that source, and it proves only the other direction |
| Knock on each, and use the first that answers | Chosen. It proves the round trip, and the release before answers knocks already |

**Alarms.** From inside, a dead machine and a cut cable look alike, so "if the other nodes will not return" left the operator to guess. `status` now dials the silent nodes of its site.
Only a refused connection, which shows that the network works and the daemon does not, leads to the advice to recover. A firewall that rejects instead of dropping still looks like a stopped daemon,
and then the first advice, to start that daemon, shows that it runs.

## Where the last addresses are kept

These passages were taken from the manual for release 6.

Other nodes' last good addresses are saved in `addresses.json` in the data folder, which may be deleted at any time.
