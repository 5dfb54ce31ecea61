# UEFI guests, snapshots and settings, used by the manual

Somebody who wrote none of it used these on real daemons in namespaces, with no delay between sites. The three cores were crowded, so no time here is a measurement.

## What broke

| Fault | Now |
|---|---|
| An emptied `run_dir` put a guest's TPM into failure mode, under a green status | [Fixed](bugs/emptied-run-dir-breaks-tpm.md) |
| A healthy UEFI guest with an eighth of a core was `held` for having started no system | [Fixed](bugs/unbootable-disk-shown-running.md). Side by side for 55 s, the old build was `held` from 35 s on and the new one never |
| After `desktop assign`, the new user was expected at the hours of the last one's moves, whatever the sheet said | Fixed. Only connections and bookings had been dropped. The moves stay in the history, and the agenda notes from when they count. A desktop that visits a site of 7abad894 forgets that note |
| With one node of three lacking `swtpm`, `desktop create` was refused if it reached that node, and a failover that chose it took over 10 s longer | [Fixed later](bugs/placement-ignores-uefi.md) |

## What held

- **The desktop image** reached Xfce with Secure Boot in under seven minutes, with no alarm. `--ssh-key` and `--user-data` took effect. With TigerVNC 1.12 the clipboard carried German, Japanese and an emoji both ways, and the screen followed the window, before and after a move. Text that was copied before the move was pasted after it. One move was refused, with the reason, for want of idle cores.
- **A key sealed in the TPM** opened after a daemon's restart, a lease that lapsed for 20 s, a drain, a move to a prepared standby, a move ahead and the way back, the guest's own reboot and power-off, a rollback across two growths of the disk, and `recover --as` of a disk that had grown since it last booted. The clock was right after the lapse.
- **In a cut,** a site took a snapshot, rolled back, booked and changed a setting, and the others had all of it afterwards. A clone waits if its name is a silent site's to grant, and says so.
- **Beside 7abad894,** clones ran and moved to the older site. While a desktop is at such a site, its snapshots cannot be listed or cloned. Erasing it there erased them.
- Snapshots were taken during a move ahead. `desktop recover` refused an earlier user's files until it had `--other-user`. Each of eleven bad settings was refused, all but a negative number with its cause.
- Of 21 other spellings of a `--user-data` file, none was misread. The 12 that were refused had no `#cloud-config` on the first line, or were not YAML.

The small guest restarts for ever in 320 MiB under UEFI, with the right alarm. The manual now says that Linux may need more than the least.

## The changed tests, read a second time

This covers every hunk that took a line out of a test or of `tools/ci` between 3f2029e0 and d8ba3cb8. None is looser than its rule.

| Change | Why it stands |
|---|---|
| Shortages thin only scheduled snapshots | The rule changed, and new tests hold that named ones and undos stay |
| The refusal of a UEFI disk, and the open bugs of AVX2, of leases through restarts and of restores, are gone | Each has a plain test of the fix |
| A leftover is no longer told from a living process, nor by its inode | It is only read now, and the tests count the pages that came from it |
| The catalog has no budget for tables, and outlives a damaged entry | Its index is in RAM. The layer must still be marked for mending |
| The command sends no default memory | 7abad894's nodes have the same default |
| Two scripts wait a second for an entry, or not for an alarm | Their assertions are the same, and five other scripts want the alarm |
| CI lets `TestMeasure…` skip | All six are measurements that need a flag |

Of [the earlier verdicts](tests-that-the-core-changed.md), those on the simulator's days, the aborts, the deletions and the rescue were checked against their diffs, and stand. They missed that `TestStepsAndTerseFlowsHardlyChangeTheAnswer` had turned off-site copies off. It now compares the share on time with them too. Its bytes then differ by 1.06%, so the limit of 1% is still held only without them.
