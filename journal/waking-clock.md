# A guest's clock after a sleep

## The problem

[Lost time is made up in steps of 2 s](bugs/wan-cut-breaks-guest-clock.md), because Linux reads only 32 bits of the HPET. That takes 53 s for each hour. A user who woke a desktop after a night would have had twelve minutes of racing timers and failing TLS, and no step is made while they type.

## Options

| | Why not, or why |
|---|---|
| Have the guest suspend itself, as a laptop does | The right meaning, since its monotonic clock would stand still. But it needs the guest's consent, this board has no S3, and our images mask it |
| Steps of 20 s | Still over a minute for a night, and safe only once the guest is known to have just read its clock |
| Only ask qemu-guest-agent | Most guests do not have it |
| Find out which clock the guest uses, and step only those on the HPET | QEMU's trace could tell, since such a guest reads the counter each time that it sets a timer. But that trace has every key in it too, and those guests would still race for twelve minutes. If NTP set them meanwhile, the steps would carry them ahead. Not built |
| Leap by whole turns of the HPET, and step the rest | A guest on the cycle counter would be up to 43 s behind for as long as its user typed |
| **Leap all the way, hide the odd part of a turn from the HPET, and ask the agent** | Chosen |

The leap is an edit of the stream that QEMU loads, as at a move. The HPET has an offset of its own in that stream. Taking the odd part from that leaves the ratio of the other two clocks alone, from which the cycle counter's rate is known.
The agent is asked the time, and told it only if it is over 10 s behind. A time that waited in the port until an agent started would put the guest back, and so would one that a busy agent read late.
I first had it read the real-time clock, which cannot be stale. A shell that played the agent passed. Debian's real agent failed, since `hwclock` waited in vain for the clock's tick.

## What was seen

- The small guest, on the cycle counter, was within 30 ms on its first line after each of two leaps of 14 hours.
- Debian's Xfce desktop had the right time in its first line of the journal, and X and its window manager lived on. Its kernel skipped the check of the cycle counter, and kept it. An older kernel would turn to the HPET then, and need the agent from its next sleep on.
- Its daily timers all fired, which is the catching up that the simulator calls `churn_on_waking`.
- I expected systemd's watchdogs to end services, as one once did after 280 s. None did in that one run. It is a race, so the images turn them off.

## What is left

A guest on the HPET that has no agent stays behind until NTP sets it, though its timers are right. That is [the bug of a frozen node](bugs/frozen-guest-loses-time.md), which the agent now mends too, and only for guests that have it. KVM's clock leaps in the same way, and has only a unit test.

## How a guest's clock is kept right

These passages were taken from the manual for release 6.

Neither a move nor a pause leaves the guest's clock behind. It lags by about one round trip after a move, and by under half a second after a pause, and that does not accumulate.
Time that the guest has lost is made up while it runs, in steps of 2 s, since Linux misreads a longer leap. An hour takes about a minute, in which its timers run that much faster. No step is made within a second of a key or a click, which it would repeat.
After a [sleep](../docs/sleep.md) the clocks leap all the way at once, and the timers that fell due meanwhile fire. systemd may take that for hung services, so boot with `systemd.service_watchdogs=0`, as the images above do.

- Linux misses that leap if it keeps its time by the HPET, as it does once it distrusts the cycle counter. So after a sleep `qemu-guest-agent`, if the guest runs it, is told the time if it is over 10 s behind. Without that or NTP, such a guest stays behind.
- The nodes' clocks must be synchronised.
- A guest that moves between different processors should not use the cycle counter, so boot Linux with `clocksource=hpet`. The steps are too long for `acpi_pm`.
- The steps need a QEMU that exports `timers_state`, as Debian's do, and a node that allows `ptrace` of a child. Otherwise only a move makes one, and the clock leaps after a lapsed lease.
- It also leaps if something else freezes QEMU or its whole node. With the HPET, Linux then loses 43 s for each time that the counter has come round, until that agent sets it.
- Under KVM only a move or a waking puts the clock forward, so run NTP in the guest.
