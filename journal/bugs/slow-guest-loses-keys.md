# A guest that was slow for a fifth of a second lost what was typed

**Found by** CI, once, in a test of unreleased work that typed through a browser.

**How it showed.** "word19 word20 word21" arrived as "word19 wordrd21", in a run with three moves and a gateway's crash. Stopping QEMU for a second loses characters every time: "the quick brown fox jumps" became "the quicmps".

**Cause.** The emulated keyboard holds 16 bytes, which is five keys. The relay sent an event every 10 ms, whether or not the guest had read the last. Keys pile up during a freeze, and then go at that full rate to a guest that is at its slowest, since QEMU has translated none of its code. CI's log cannot prove that this was the moment, but five lost keys are a stall of about 200 ms.

**Options.**

| | Why not |
|---|---|
| A longer gap | It only moves the limit, and slows every paste |
| Hold keys until the warm-up ends | It does nothing for a busy host, a lapsed lease, or a QEMU that waits for its disk |
| A virtio keyboard, with a longer queue | Running guests and firmware do not have one, and it also drops when full |
| QEMU's trace events for the keyboard | They depend on how QEMU was built |
| Read the controller's status port through the monitor | Chosen. Reading it changes nothing, and it is exact |

**Fix.** A key goes down only once the guest has read all before it. Until then it waits in the connection, which moves with the guest. Releases never wait, or the guest would repeat the key.

Clicks were lost in the same way. A press now waits as a key does, since the PS/2 mouse shares the controller. No pointer event is sent while QEMU has yet to read the last, so one that stood still gets no burst.

The virtio tablet's queue was not watched at first, so a guest whose processors stalled while the rest of QEMU ran lost all clicks after 16. The same look now reads that queue's two counters too. Motion alone would fill it, so every fourth event of the pointer waits as a press does.
`x-query-virtio-queue-status` would not do: its count of the guest's buffers is only as new as QEMU's last need for one. `x-query-virtio-queue-element` reads the rings themselves.

**Cost.** Up to three calls of the monitor for each stroke, inside the gap of 10 ms. A guest that never reads its keyboard or its tablet holds up the viewer once, for over ten seconds. That was two, which a starved guest could outlast.

**Test.** `TestNoKeyOrClickIsLostWhileAGuestGetsNoCore`, seen to fail, and vnc/typeahead_test.go. Its last step used to wait for a key that was typed after the held clicks, which only their loss could let through. It now marks their end with a click.
