# Two sound machines that restarted together raised an alarm about lost writes

**Found by** the fix for [two-old-disks-boot-unnoticed](two-old-disks-boot-unnoticed.md), which recorded it as a cost.

**How it showed.** `status` said for a day that desktops may lack acknowledged writes. So it did after a site's nodes were switched off minutes apart.

**Cause.** Nothing told a sound disk from a snapshot, so every quorum of two restarted replicas was doubted.

**Fix.** A restarted disk is attested if its [logbook](../logbooks.md) ends where it did for a listed replica, or for a node that is no replica. Listed and attested replicas together make a quorum that raises no alarm.
The alarm stays where nobody heard the two to the end, since a restore would look just the same.

**Cost.** That of the logbooks.

**Tests.** `TestTwoSoundMachinesOfAnOnlySiteRestartWithNoAlarm`, `TestSoundDisksThatStopFarApartNeedNoOperatorAndRaiseNoAlarm` and `TestAFailoverSaysWhenItMayHaveLostWrites`.
