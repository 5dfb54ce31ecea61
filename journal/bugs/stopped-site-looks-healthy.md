# A site that had stopped serving looked healthy to monitoring

**Found by** cutting a site off for longer than its lease, at 7abad894, with a real Prometheus on the example rules. `status` had two alarms, and 150 s later no alert was even pending.

**Cause.** Alarms were sentences that only `status` made. Each metric was written by hand, and nobody had written one for the lease.

**Fix.** Every alarm has a code, and `driftdesk_alarms` has a series for each: see [the table of alarms](../alarm-table.md). `/readyz` still answers 200, since a load balancer should go on sending the helpdesk's commands to such a node.

**Test.** `TestAUserWhoIsKeptOutIsToldWhy`.
