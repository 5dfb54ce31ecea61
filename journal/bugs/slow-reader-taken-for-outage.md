# A node that was slow to read lost the messages that waited for it

**Found by** repeated runs of `TestLanesKeepOrder` on crowded cores.

**How it showed.** Once a receiver's socket had been full for about 100 ms, the sender reset the lane's connection, and up to several megabytes were dropped. Those who use a lane send again, so it cost time and no data.

**Cause.** The sender took an unanswered probe of the closed window for an outage. But Linux answers only one such probe in 500 ms (`tcp_invalid_ratelimit`), and inside a site they are sent after 20 ms, 40 ms and so on. The first guess was a slow dial; the kernel's figures at each reset showed a closed window and one probe.

**Fix.** With a closed window, a connection counts as stuck only once its peer has not been heard for 1.5 s.

**Cost.** After a short outage that began while the window was closed, the lane may need up to 1.5 s from its last acknowledgement to work again. A node that was paused reads what waited for it, which the outbox bounds.

**Test.** `TestALaneLosesNothingWhileItsReaderIsBusy`.
