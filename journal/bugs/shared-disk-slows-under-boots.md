# A write can wait over 500 ms when a shared disk turns slow under a crowd of boots

**Open.**

**How it showed.** One of three runs of rush-hour.toml, with seed 7103, had a wait of 500.2 ms while its desktops booted. The lab's own sync of one block took 302 ms at that instant.

**Cause,** as far as that shows it. Each node [admits one boot at a time](../crowd-of-creates.md), but 15 nodes share the lab's disk, and that disk's rate falls to a third without warning.
Desktops that already run then each wait for all the others' bytes. Nothing takes a boot back.

**What might fix it.** A node could boot only while syncs are far quicker than they must be, which slows boots on every disk that is a little slow. It could hold a young desktop still while writes are late.
Or a desktop's writes could cost the disk less. None has been tried.

**Test.** `TestACrowdOfBootsOnASharedDiskThatTurnsSlow` in `internal/base/pace`, which models it.
