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

**What is left.** The virtio tablet's queue is not watched. A guest whose processors stall while the rest of QEMU runs can still lose clicks after about 20 pointer events.

**Cost.** One or two calls of the monitor for each event, inside the gap of 10 ms. A guest that never reads its keyboard holds up the pointer once, for about two seconds.

**Test.** `TestNoKeyOrClickIsLostWhileAGuestGetsNoCore`, seen to fail, and vnc/typeahead_test.go. That test's last step shows what is left, and is expected to fail.
