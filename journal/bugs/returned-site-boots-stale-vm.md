# The runbook for a lost site that returns ran a stale desktop

**Found by** a tester of the operator's tools.

**How it showed.** A site that had only been cut off was started again as the runbook said. Its desktops booted on the disks that were to be saved. `desktop stop` failed for one that the site lease held, and `site recover` then ran it beside the recovered one.

**Cause.** The runbook took for granted that the machines had been off. Only then does a review hold every boot. A paused virtual machine cannot be asked to shut down.

**Fix.** The runbook reboots the machines first, stops with `--force`, and goes on only once all are stopped.

**Cost.** None.

**Test.** The tester's script, which follows the runbook on real processes with virtual machines. Nothing booted at the lost site, and the export was imported elsewhere. No test in the repository follows it.
