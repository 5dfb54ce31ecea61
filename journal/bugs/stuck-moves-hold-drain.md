# Four moves that could not send held up a host's whole drain

**Found by** a tester, from reading.

**How it showed.** A host's first four desktops were bound for a paused site. Its others, which had another site to go to, stayed for as long as the pause.

**Cause.** The leader counts a host's pending moves, and only the host knows which of them can send.

**Fix.** A host whose moves to other sites are stuck takes the drain's next steps itself, and leaves those moves out of the count. The step is worked out as it is applied, so two nodes that propose it do no harm.
A stuck move gives way after 15 s if the drain has other sites. One that waits for a third replica already did, at once.

**Cost.** When a site comes back, more than four moves of a host may be pending. The link's scheduler queues them.

**Test.** `TestADrainsMovesToAPausedSiteHoldUpNoOther` in lab/e2e.
