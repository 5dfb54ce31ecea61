# Checking a machine from beside its daemon

## The problem

The faults that hurt most are the quiet ones. A firewall that passes TCP and drops UDP, or a tunnel with a small MTU, lets a move copy everything and then fail each cutover.
`doctor` has to find those with the daemon running, stopped or not yet set up.

## Options for the paths

None of these was timed: they differ in what they can see.

- **Ask the daemon.** It has the sockets, but a node whose daemon will not start is the one that most needs a doctor.
- **ICMP, or the kernel's cached path MTU.** Both depend on the very messages that such firewalls drop, and say nothing of the port.
- **A knock.** Chosen. The doctor seals a datagram with the node's own key, from a port of its own, and the other daemon answers to that port with its time of day.
  A small knock tests UDP and compares the clocks, and one of full size that may not be split tests the MTU. It is authenticated, and the answer is never longer than the knock.

A knock tests the MTU one way only, and not the gateway's UDP port. Running `doctor` at both ends covers the first.

## Layers

Opening a node's library removes unfinished imports, which would break one that the daemon has in hand. So the doctor opens an empty library, and reads the node's folder as a shared one.

## The unit

systemd's defaults would end every desktop at each restart of the daemon, and remove the folder through which the next daemon adopts them. The unit turns both off.
It has been checked with `systemd-analyze verify`, and has not been run under a real systemd.

## What each check looks for

These passages were taken from the manual for release 6.

| Check | Fails or warns when |
|---|---|
| `kernel` | The kernel cannot track a desktop's writes, which needs Linux 6.7 and userfaultfd. |
| `cores` | They cannot [check](../docs/moves.md#checking-the-memory) 8 GiB in a move's pause, or the node's `memory` if that is less. The line says how much they can. |
| `qemu` | QEMU is missing, or does not start a virtual machine. |
| `bbr`, `buffers` | The kernel does not allow TCP's BBR congestion control, or UDP buffers are capped under 4 MiB. |
| `run_dir` | It is not on a tmpfs, so a reboot would not empty it. |
| `sync` | The slowest of 100 syncs in `data_dir` takes over 50 ms. If two of a site's disks do, moves to it may be abandoned. |
| `encryption` | `data_dir` is not on a dm-crypt volume. |
| `keys` | The node's keys are inside `data_dir`. It is shown only then. |
| `layers` | A block of a layer does not match its hash. This reads every layer. |
| `ports` | Another program has this node's ports, this node has been removed, or a node does not answer on TCP to both of its ports and on UDP to the first. |
| `page` | The [users' page](../docs/page.md) lacks its files, or its certificate will not do. |
| `mtu` | A path carries small datagrams, but not the largest that nodes send: 1,452 bytes, for an MTU of 1,500. |
| `clocks` | A node's clock is over a second from this one's, or this machine's clock is not synchronised. Leases do not depend on it, but tokens' expiry and the history do. |
