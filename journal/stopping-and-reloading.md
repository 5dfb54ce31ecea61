# Stopping and reloading a daemon

A daemon serves no disk from the moment that it stops until its successor has started. Testers of release 6 found four ways to stretch that time, two of them into a reboot of every desktop on the node.

## Calls that outlive the daemon

| Option | Verdict |
|---|---|
| Have `Gateway.Serve` and `Inner.Serve` also select on their own end | It mends two places, and the next handler that takes a connection over hangs again |
| Use the daemon's context as `BaseContext` | Calls would then end just before their connections close, and a caller could be told `canceled`, which it does not repeat |
| **A context of the server's own, which ends after the connections are closed** | Chosen. The test requires that the caller reads no answer at all |
| Stop waiting for calls | They use the ledger and the depot, which are being closed |

Work that must outlast its caller finds the server's context among the call's values. To pass `s.serving` to each part was the other way, and would have put it into `auth` and `members`, which do not see the server.

A watchdog in the daemon that ends a stop after some seconds was considered. systemd has one, so the unit sets it to 10 s.

## A successor that cannot start

It cannot bind the ports beforehand, since the running daemon holds them.

| Option | Verdict |
|---|---|
| Pass the listening sockets on | 9656ac03 would not give them, and the reload from it is the one that matters now |
| Have the daemon write its addresses into `run_dir` | The same |
| `SO_REUSEPORT` | Two daemons would share the datagrams meanwhile |
| **Try each address, and on "in use" look in /proc for who holds it** | Chosen. It also catches a change from one address to all, beside another program's socket on that port |

For the ledger's version, the first idea was to ask the running daemon's API. That needs an operator's token, which a node does not have. The successor replays the file instead, read-only.

To tell that systemd runs the daemon, comparing cgroups was turned down: two logins have different ones, and a daemon that was started from one could not be reloaded from the other.

Of two reloads at once, the loser still waits 20 s and says that the old daemon may have stopped. One daemon runs.
