# Screens on a machine that is short of cores

The uplink's scheduler slows screens when the link is full. Nothing did when the cores were, and that is a loop: screens that cross the WAN cost more than those that do not, the moves that would bring them
home starve, and their users go on watching from afar. `experiments/crowd/screens.toml` has 18 desktops that each send 20 Mbit/s, on fast links and two cores.

| | Arrived | Reboots | Violations |
|---|---|---|---|
| No limit, two builds | 4 and 4 | 13 and 6 | 158 and 51 |
| A budget that shrinks when the control plane waits 40 ms for a core, and doubles each second | 3 | 6 | 73 |
| **From 20 ms, doubling every 4 s**, two runs | 18, within 19 s | 0 | 7 and 12 |

The first budget did nothing, because screens took back each second all that bulk work had given up. They must recover more slowly than the moves do. The violations that remain are users' waits.
The budget reaches a desktop as the same advice that the uplink gives, so it skips frames at the source. Dropping packets at the node would have cost most of the same work, and then the repeats.

The reboots had their own cause. Nodes' heartbeats were datagrams, and were lost among the screens' in a full socket buffer.

Sixty desktops at 4 Mbit/s on two cores cannot be saved: the desktops alone want more than that, and some are rebooted after the lab's 3 s. That run did find two bugs in users' connections.
What a desktop had sent before a reboot could reach the connection opened after it, and advice that came late was taken for a reboot.
