package alarm

import "time"

// Kinds is the whole table. After a change to it, 'go generate ./internal/base/alarm' rewrites the index and the alerts.
var Kinds []*Kind

//go:generate go test -run TestTheIndexAndTheAlertsFollowTheTable -update

func row(code string, about About, severity Severity, after time.Duration, runbook, meaning, advice string) *Kind {
	k := &Kind{code, about, severity, after, meaning, advice, runbook}
	Kinds = append(Kinds, k)
	return k
}

const minute, hour = time.Minute, time.Hour

// Sites and their ledgers.
var (
	SiteSilent = row("site-silent", Sites, Critical, 2*minute, "lost-site.md#a-site-that-is-silent",
		"A site does not answer.", "Its desktops may still run, so check its link and power first. 'driftdesk offsite list' shows their copies elsewhere.")
	LeaseWaning = row("lease-waning", Sites, Warning, 2*minute, "lost-site.md#a-site-that-is-cut-off",
		"The site is cut off, and works on until its lease ends.", "Mend its link, and until then restart only one of its nodes at a time.")
	UsersKeptOut = row("users-kept-out", Desktops, Critical, minute, "lost-site.md#a-site-that-is-cut-off",
		"The site lets no user in until other sites answer.", "Mend its link, or bring those sites back.")
	LeaseWithheld = row("lease-withheld", Sites, Critical, minute, "lost-site.md#the-runbook",
		"Desktops are paused, since lost sites may have recovered them.", "Make sure that no unknown site is on, and then follow the alarm.")
	RecoveryWaits = row("recovery-waits", Sites, Warning, 10*minute, "lost-site.md#three-ways-to-bring-desktops-back",
		"A lost site may still run its desktops.", "Switch it off and say so, boot copies, or wait for its lease.")
	NoQuorum = row("no-quorum", Nodes, Warning, 2*minute, "lost-site.md#a-site-that-has-lost-only-some-nodes",
		"A node is not in touch with most of its site.", "Check the site's network, and start its other nodes.")
	LedgerWaits = row("ledger-waits", Nodes, Critical, 5*minute, "lost-site.md#a-site-that-has-lost-only-some-nodes",
		"The ledger has restarted, and waits for a voter.", "Start that node.")
	LedgerLost = row("ledger-lost", Nodes, Critical, minute, "data-folders.md#a-lost-ledger",
		"No node has the site's ledger.", "Mount the data volumes, and restart the daemons.")
	LedgerStuck = row("ledger-stuck", Nodes, Critical, minute, "sick-nodes.md#a-slow-disk",
		"The ledger records nothing.", "Check the disks of the site's voters.")
	DesktopsUnconfirmed = row("desktops-unconfirmed", Desktops, Critical, 2*minute, "data-folders.md#after-a-whole-site-has-restarted",
		"After a restart, desktops wait for other sites' word.", "Bring those sites back, or have the helpdesk end the wait.")
	MovesUnconfirmed = row("moves-unconfirmed", Sites, Warning, 10*minute, "data-folders.md#witnesses",
		"Moves and new names wait for other sites.", "Bring back the sites that the alarm names.")
	TokensSuspended = row("tokens-suspended", Sites, Critical, 0, "data-folders.md#a-site-that-has-no-other-to-ask",
		"The site may have been restored, and has suspended its tokens.", "Say whether it was, with 'driftdesk site confirm'.")
	RevocationUnheard = row("revocation-unheard", Sites, Critical, 5*minute, "users.md#revocation",
		"A revocation has not reached every site.", "Repeat it from the network of each site that is cut off.")
	CredentialBarred = row("credential-barred", Credentials, Warning, 10*minute, "security.md#the-roster",
		"An operator's credential is revoked only at this site.", "Revoke it again once a signer can be reached.")
	OrderUnheard = row("order-unheard", Sites, Warning, 10*minute, "lost-site.md#a-site-that-is-cut-off",
		"Other sites have yet to hear of an order.", "Mend the link, and they are told.")
	NoRoomToFailOver = row("no-room-to-fail-over", Sites, Warning, 15*minute, "scale.md#placement",
		"The site lacks the memory to fail a node over.", "Add a node, or move desktops away.")
	SiteForming = row("site-forming", Sites, Warning, hour, "operations.md#2-make-the-cluster",
		"A new site has fewer than three nodes.", "Add the rest with 'driftdesk invite'.")
	SiteDrained = row("site-drained", Sites, Warning, 24*hour, "upkeep.md#drains",
		"An operator has drained the site.", "Undrain it when the work is done.")
	MovesLeftPaused = row("moves-left-paused", Sites, Warning, 4*hour, "upkeep.md#pausing-moves",
		"An operator has paused moves.", "Resume them when the work is done.")
	UpgradeUnfinished = row("upgrade-unfinished", Sites, Critical, 5*minute, "upkeep.md#protocol-versions",
		"A node or a ledger is too old to work with the rest.", "Upgrade the nodes that the alarm names.")
)

// Nodes.
var (
	NodeDown = row("node-down", Nodes, Warning, 5*minute, "operations.md#7-when-something-fails",
		"The site has given up on a node.", "Start or mend it, or add another and expel this one.")
	NodeAiling = row("node-ailing", Nodes, Warning, 2*minute, "sick-nodes.md#what-the-site-does-about-an-ailing-node",
		"A node has a bad disk or port, or too few cores.", "Mend what the alarm names.")
	DiskUnwritable = row("disk-unwritable", Nodes, Critical, minute, "sick-nodes.md#what-the-site-does-about-an-ailing-node",
		"A node cannot write to its disk.", "Mend or replace the disk.")
	DiskFull = row("disk-full", Nodes, Critical, minute, "sick-nodes.md#a-full-disk",
		"A node's disk is nearly full, so writes wait.", "Grow its file system, or erase or move desktops.")
	SnapshotsThinned = row("snapshots-thinned", Nodes, Warning, 0, "snapshots.md#when-disk-runs-short",
		"A node lacks the disk for its snapshots.", "Free some space.")
	SnapshotsUnclaimed = row("snapshots-unclaimed", Desktops, Warning, hour, "snapshots.md#snapshots-that-no-desktop-claims",
		"A node has snapshots of a desktop that no site has.", "Save any that you want with 'driftdesk node export', and remove their folders.")
	SnapshotsMissed = row("snapshots-missed", Desktops, Warning, 0, "snapshots.md#how-long-they-are-kept",
		"The schedule cannot take a desktop's snapshots.", "Mend what the alarm names.")
	PathCut = row("path-cut", Nodes, Warning, 2*minute, "sick-nodes.md#a-path-that-is-cut",
		"A node reaches some others only indirectly, or with small packets.", "Run 'driftdesk doctor' on it.")
	LookupFails = row("lookup-fails", Nodes, Warning, 10*minute, "sick-nodes.md#a-path-that-is-cut",
		"A node cannot look up other nodes' host names.", "Check its name server.")
	NodeDoubled = row("node-doubled", Nodes, Warning, minute, "sick-nodes.md#a-copied-node-or-a-wrong-date",
		"A copy of a node runs beside it.", "Stop the copy.")
	DateWrong = row("date-wrong", Nodes, Warning, 10*minute, "sick-nodes.md#a-copied-node-or-a-wrong-date",
		"A node's date differs from its site's by over five minutes.", "Set its clock.")
	SettingIgnored = row("setting-ignored", Nodes, Warning, hour, "settings.md#nodes-files",
		"A node's file differs from its site's settings.", "Choose a value with 'driftdesk settings set', or take the key out of the file.")
	CopiesSetAside = row("copies-set-aside", Desktops, Warning, hour, "data-folders.md#copies-that-are-set-aside",
		"A node keeps a disk that it may neither use nor delete.", "Save it if you need it, and remove its folder.")
)

// Desktops and their disks.
var (
	DesktopHung = row("desktop-hung", Desktops, Critical, 2*minute, "sick-nodes.md#a-desktop-that-does-not-run",
		"A desktop does not run, although it may.", "If that lasts, stop it by force and start it.")
	DiskRequestsWait = row("disk-requests-wait", Desktops, Critical, minute, "sick-nodes.md#requests-that-wait",
		"A desktop's disk does not answer.", "Mend what the alarm names.")
	FailoverStuck = row("failover-stuck", Desktops, Critical, 2*minute, "data-folders.md#two-old-disks",
		"A desktop has no host.", "Bring back the nodes that it waits for, or make room.")
	CutoverStuck = row("cutover-stuck", Desktops, Critical, minute, "data-folders.md#two-old-disks",
		"A desktop is paused in the middle of a move.", "Check the network first, since a fault there heals without loss.")
	DesktopsLost = row("desktops-lost", Desktops, Critical, 0, "lost-site.md#the-runbook",
		"Desktops were lost with their site, and have standbys here.", "Recover or discard each.")
	DesktopsHalted = row("desktops-halted", Desktops, Critical, 0, "data-folders.md#a-ledger-that-is-old",
		"Desktops are stopped, since a restore may have put their disks back.", "Read why in 'driftdesk desktop show', and decide.")
	TwinsFound = row("twins-found", Desktops, Critical, minute, "data-folders.md#two-copies-of-one-desktop",
		"A restore has left a desktop at two sites.", "Choose the copy that goes on.")
	RollbackStuck = row("rollback-stuck", Desktops, Critical, 0, "snapshots.md#getting-things-back",
		"A desktop has long been stopped for a rollback.", "Free some disk, or roll it back to another snapshot.")
	BlockRotted = row("block-rotted", Desktops, Critical, minute, "data-folders.md#a-block-that-has-no-good-copy",
		"No node that answers has a good copy of a block.", "Bring back the desktop's other replicas.")
	WritesDoubted = row("writes-doubted", Desktops, Warning, 0, "data-folders.md#two-old-disks",
		"A desktop may lack writes that were acknowledged.", "Have its user check their latest work.")
	MemoryWrong = row("memory-wrong", Desktops, Critical, 0, "moves.md#checking-the-memory",
		"A move brought memory that was not the source's.", "See that the desktop has rebooted, and have its user check their latest work.")
	MemoryUnverified = row("memory-unverified", Desktops, Warning, 10*minute, "moves.md#checking-the-memory",
		"A move's source has not confirmed the memory.", "To be certain, stop and start the desktop.")
	NoSpareHost = row("no-spare-host", Desktops, Warning, 15*minute, "scale.md#placement",
		"Only its host can run a desktop.", "Give the other nodes what the alarm says that they lack.")
	DesktopsDegraded = row("desktops-degraded", Desktops, Warning, 15*minute, "sick-nodes.md#what-the-site-does-about-an-ailing-node",
		"Desktops have fewer than three current replicas.", "Bring a node back, or add one.")
	SaveScarce = row("save-scarce", Desktops, Warning, 15*minute, "sleep.md#faults",
		"A sleeper's memory is on fewer than two nodes.", "Bring a node back, or free some disk.")
	OffsiteCopiesOld = row("offsite-copies-old", Desktops, Warning, 10*minute, "lost-site.md#off-site-copies",
		"Desktops have no recent copy at another site.", "See why with 'driftdesk offsite list --missing'.")
	LayerScarce = row("layer-scarce", Desktops, Warning, 15*minute, "images.md#copies",
		"A layer of a disk is on fewer than two nodes.", "Look at the nodes' free disk and their logs.")
	ImageMissing = row("image-missing", Images, Warning, 15*minute, "images.md#rot",
		"The site has no whole copy of an image.", "Import the same disk again, or free some space.")
	DeletionsReprieved = row("deletions-reprieved", Desktops, Warning, hour, "data-folders.md#a-ledger-that-is-old",
		"After a restore, deleted desktops do not expire.", "Restore or erase each.")
	DeletionUnheard = row("deletion-unheard", Desktops, Warning, 10*minute, "desktops.md#deleting-restoring-and-erasing",
		"No other site has heard of a deletion.", "Mend the link, and they are told.")
	ErasureOverdue = row("erasure-overdue", Desktops, Warning, hour, "desktops.md#deleting-restoring-and-erasing",
		"Erased desktops still have copies.", "Bring back the nodes and sites that have them.")
)

// What ends by itself.
var (
	TokensEnding = row("tokens-ending", Desktops, Warning, 0, "users.md#tokens",
		"A desktop's last token ends within a week.", "Give its user a new one, from 'driftdesk token issue' or 'driftdesk token bulk-issue'.")
	CredentialsEnding = row("credentials-ending", Credentials, Warning, 0, "security.md#operators",
		"An operator's last credential ends within a week.", "Give them a new one, from 'driftdesk operator issue'.")
	CertificateOverdue = row("certificate-overdue", Nodes, Warning, hour, "security.md#the-clusters-key",
		"No signer has renewed a node's certificate.", "Restore the cluster's key on a node that it can reach.")
)

// Uncoded stands for any alarm of a node whose release sends only sentences. No node raises it, so it has no row.
var Uncoded = &Kind{
	Code: "uncoded", About: Sites, Severity: Warning, Runbook: "alarms.md",
	Meaning: "This comes from a node of another release.", Advice: "Look its subject up in the index.",
}
