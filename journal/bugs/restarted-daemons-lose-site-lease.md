# A site that was cut off stopped if all its daemons restarted together

**Found by** [a test of the week's lease](../cuts-tested.md).

**How it showed.** During a cut, the three daemons of a site were stopped and started, as a tool that changes every node's file would do. No machine lost power, and no guest ended.
All users were then kept out, and the disk of the desktop that had a standby stopped answering, for as long as the cut lasted. With two daemons nobody waited.

**Cause.** The leases were only in the daemons' memory, and a daemon that started got them from a neighbour.

**Fix.** Once a second, a daemon brings `run_dir/leases` up to date. The file has the leases' ends on `CLOCK_BOOTTIME`, a checksum, and the node's name and incarnation. Only a daemon of that incarnation takes them (R10).

**Why `--switched-off` stays safe.** An incarnation ends with a reboot, with `node restore`, and when a node learns that it has been put back with its memory (D9). A file that is put back after any of those gives nothing.
Within an incarnation the clock only goes on, so an older file has only leases that end sooner. A machine that is resumed from a snapshot of its memory unnoticed has its leases back, as it had before, which the guarantees' assumptions rule out.

**What it costs.** Stopping a site's daemons used to end its leases, so a word that was false in that way did no harm. Now only switching the machines off does, which is what the word has always said.
Each node reads the file once a second, and writes it when a lease has changed. That was not measured.

| Option | Against |
|---|---|
| Go by the boot ID | A machine that is loaded from a snapshot of its memory keeps that, and its clock goes back |
| Keep what is left of each lease, as neighbours tell it | It would not run down while no daemon runs, and a file that is put back would renew it |
| Keep the leases in the ledger | They would outlast the power, and no clock does |
| Read the file 100 ms after the start, and take only what adds to the neighbours' answers | This was the first version. It spared the simulation's seeds some change, and gained the product nothing. The daemon now reads the file as it starts |
| Take the file only if the last daemon stopped under some minutes ago | It would make the word "off" harmless for daemons that were only stopped, but not always, so nobody could rely on it |
| Put the file in `marks`, which a new incarnation removes | That would be a second guard for the same thing, and the incarnation in the file is needed anyway |

**The model.** I first added the file to `spec/sitelease.pml`. Its counterexamples then took up to 4 million states, some searches passed the limit of depth, and the safe one had not ended after a minute.
`spec/kept.pml` has one holder and one grantor, and a clock that really begins again at a boot, which the larger model lacks. It has 29,777 states, and a counterexample for each of three rules.

**Tests.** `TestACutOffSiteKeepsItsLeaseWhenAllItsDaemonsRestart`, `TestAKeptLeaseEndsOnTimeThoughItsFileIsPutBack`, `TestADamagedFileGivesNoLease` and `TestASiteThatWasSwitchedOffHasNoLeaseWhateverIsPutBack`.
Those are in the simulation, and `TestACutOffSiteKeepsItsLeaseThroughItsDaemonsRestartAndNotThroughAPowerCut` is on real processes.
