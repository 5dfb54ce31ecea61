#!/bin/sh
# Prints a scenario of SITES sites of three nodes, each with DESKTOPS tiny desktops, in which nothing happens.
# The quiet phase has two renewals of every lease among 100 sites.
# Usage: idle.sh SITES DESKTOPS
cat <<END
name = "idle-$1"
site = [{ name = "site", count = $1 }]
group = [{ name = "residents", count = $(($1 * $2)), profile = "idle", site = "site" }]
phase = [{ name = "settling", length = "35s" }, { name = "quiet", length = "162s" }]

[profile.idle]
memory_mib = 0.5 # too little to serve a user
disk_mib = 16
overlay_mib = 0.125
dirty_mib_s = 0.002
hot_mib = 0.0625
disk_write_kib_s = 0.02
disk_write_kib = 4
disk_read_kib_s = 0
END
