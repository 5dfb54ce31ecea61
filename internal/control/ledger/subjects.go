package ledger

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// The parts of a Desktop, each with what holds of it after every command. The simulation checks that.

// Staffing is how the replicas change. Joining is not among the Replicas, and there is no Leaving without it.
type Staffing struct {
	// Joining is being filled, to take the place of Leaving or an empty place.
	Joining, Leaving cluster.Node

	// Shunned are nodes that are up but do not answer Host, so that others take their places.
	// In a failover it is the last host, if that reached no other node. The slice is replaced, never changed.
	Shunned []cluster.Node `cbor:",omitempty"`

	// Heir is the replica at which memory is kept for a failover.
	Heir cluster.Node `cbor:",omitempty"`

	// Unlistings counts the times that a replica has reported the loss of its copy.
	Unlistings uint64

	// Unmarked are the replicas whose last such report was only of their marks. The slice is replaced, never changed.
	Unmarked []cluster.Member `cbor:",omitempty"`
}

// Run is what keeps Epoch from running. Only a Resident that is not Stopped is Crowded, and Overlap is no later than Highest.
// One that is RollingBack is Stopped, and has no Attempt. One that is Dozing is not Stopped, and has none either. A Save is in the Bed.
type Run struct {
	// Overhead is what its emulator takes beside its memory. It is set as the desktop is admitted, so that an upgrade uses up no room that was promised.
	Overhead int64 `cbor:",omitempty"`

	// Crowded means that Host has the disk, but lacks the memory or the emulator to boot Epoch, or has given up trying.
	Crowded bool `cbor:",omitempty"`

	// Unbootable has the nodes at which boots have kept failing, since the desktop last started. It is replaced, never changed.
	Unbootable []cluster.Node `cbor:",omitempty"`

	// Overlap, unless it is zero, is the epoch that followed the revocation of a host
	// that may still be running. A boot must wait out a lease from when it first saw it.
	Overlap cluster.Epoch

	// Outage is the reboot under way, with its beginning in place of its end.
	Outage Stall

	Holdup     Holdup     `cbor:",omitzero"`
	Standstill Standstill `cbor:",omitzero"`

	Rollback Rollback `cbor:",omitzero"`

	Doze Doze `cbor:",omitzero"`
	Bed  Bed  `cbor:",omitzero"`
}

// Integrity is whether the disk has every acknowledged write, and an operator's leave to do without some.
// Nothing is Forfeited but the Rot, and Salvaged is no later than Highest.
type Integrity struct {
	// Floor is a position that is known to have been acknowledged. A disk that ends before it has lost writes.
	Floor store.Position

	// Rooted is the latest term that had been given out when the ledger began its lineage, which knows nothing of those.
	Rooted store.Term `cbor:",omitzero"`

	// Salvage lets the next failover take the best disk that it can find. Only an operator sets it.
	Salvage bool

	// Leave does the same for one failover, and says which disks that may do without. It is replaced, never changed.
	Leave Leave `cbor:",omitzero"`

	// Listeners is what a failover last said that it waited for. It is replaced, never changed.
	Listeners AwaitListeners `cbor:",omitzero"`

	// Provisional are the Replicas as a failover found them that heard no listener, while the desktop could not boot (N5). The slice is replaced, never changed.
	Provisional []cluster.Member `cbor:",omitempty"`

	// Salvaged is the latest epoch that such a failover began. A damaged copy from before may hold writes that no other has.
	Salvaged cluster.Epoch `cbor:",omitempty"`

	// Rot is a block of the host's copy that no other replica has supplied. Forfeited is an operator's leave to do without it.
	Rot       store.RotError `cbor:",omitzero"`
	Forfeited bool           `cbor:",omitempty"`

	// Doubted is when a failover last chose a disk that may lack acknowledged writes, with no operator's leave.
	Doubted time.Time `cbor:",omitzero"`
}

// Remains is what tells which of the site's copies may go, once the desktop has left them. Only a desktop that is Away has a Recovery.
type Remains struct {
	// Former are the other nodes that have held the disk since Purged. The slice is replaced, never changed.
	Former []cluster.Node `cbor:",omitempty"`

	// Stale are those of Former whose copies the ledger had lost track of, and may hold writes that no other has. The slice is replaced, never changed.
	Stale []cluster.Node `cbor:",omitempty"`

	// Buried are the IDs of the name's earlier desktops that are known to have been erased, for a node that returns to an old folder. The slice is replaced, never changed.
	// A snapshot by a node of protocol version 2 leaves them out, so nodes may differ in them, and no command may go by them.
	Buried []string `cbor:",omitempty"`

	// Graves are the erasures of the name's earlier desktops. The slice is replaced, never changed.
	Graves []Sighting `cbor:",omitempty"`

	// Purged is the epoch of the desktop's latest deletion that this site has acted on. No copy from before it is kept as a standby.
	Purged cluster.Epoch `cbor:",omitempty"`

	// Fed is the latest epoch in which a standby was begun or left here. An earlier deletion has been undone, and spares it.
	Fed cluster.Epoch `cbor:",omitempty"`

	// Landed is the epoch in which a Resident came from another site. Traced is that of the Lineage of a desktop that is Away.
	Landed, Traced cluster.Epoch `cbor:",omitempty"`

	// Parting is the checkpoint of the disk that the desktop left here as a standby. It is replaced, never changed.
	Parting *Checkpoint `cbor:",omitempty"`

	// Checkpointed is what a standby's keeper last said of its checkpoint.
	Checkpointed Checkpointed `cbor:",omitzero"`

	// Worth is how likely a standby was to be used, when its desktop's host last said, at Valued.
	Worth  float64
	Valued time.Time

	// DiskOnly means that the standby is kept for its checkpoint, and has no memory.
	DiskOnly bool `cbor:",omitempty"`

	// Offsite is set only for a Resident.
	Offsite Offsite `cbor:",omitzero"`

	// Recovery waits for the name's registrar. It is replaced, never changed.
	Recovery *Recovery `cbor:",omitempty"`
}

// Authenticity is whether this is the real desktop, after a ledger may have gone back (N4 to N7). Only one that is Unproven is Held.
type Authenticity struct {
	// Unproven is the epoch in which the ledger had the desktop when the Review under way began. A later one elsewhere makes this a stale twin.
	// Until that is ruled out it is Held: no other site is told of it or sent it, so that nothing done to it can harm the real one.
	Unproven cluster.Epoch `cbor:",omitempty"`
	Held     bool          `cbor:",omitempty"`

	// Lingering is the epoch that had started when the whole site last seemed to restart. Its process may live on, on a node that was cut off.
	Lingering cluster.Epoch `cbor:",omitempty"`

	// Bound are the sites to which it was moving as it came to be Held. They must answer, whatever the witnesses say. The slice is replaced, never changed.
	Bound []cluster.Site `cbor:",omitempty"`

	// Unwitnessed is the Count of the serial for which its pending move, or the news of its grant or its erasure, waits.
	Unwitnessed uint64 `cbor:",omitempty"`

	// Resumed is how far the disk of a desktop that is Held had come, and Later is the furthest checkpoint that may be beyond that.
	Resumed Level        `cbor:",omitzero"`
	Later   Checkpointed `cbor:",omitzero"`

	// Rumour is where other sites place the desktop, until that site has confirmed it (N10). State.Rumoured says whether it still counts.
	Rumour Sighting `cbor:",omitzero"`

	// Idle is since when a resident has neither run nor had its disk opened, by this site's clocks. Only protocol version 5 keeps it, and the next two.
	Idle time.Time `cbor:",omitzero"`

	// TwinInUseAt is the site of a twin that was in use beyond question when this desktop came back from a backup (N6).
	TwinInUseAt cluster.Site `cbor:"Outlived,omitempty"`

	// Unmatched means that the Review has found this very desktop at another site too, and that their moves have yet to show which is stale (N6).
	Unmatched bool `cbor:",omitempty"`

	// UserUnproven is the epoch from which the Review under way may find such a change that the ledger has lost. An order that assigns the desktop ends that.
	UserUnproven cluster.Epoch `cbor:",omitempty"`

	// Assigned is the date of such an order. After another restart it may be from a backup, and UserUnproven is set again.
	Assigned time.Time `cbor:",omitzero"`

	// Sole means that it is Deleted, by a site that knew it to have no twin (N6).
	Sole bool `cbor:",omitempty"`

	// Contested is the site of a twin from which nothing tells this desktop. Neither runs while that is among its Twins.
	Contested cluster.Site `cbor:",omitempty"`

	// Disowned means that it is this site's ledger that has forgotten the desktop, so that any of its nodes may have the disk.
	Disowned bool `cbor:",omitempty"`

	Rivalry
}

// Debts are what other sites have yet to hear, or may ask for. No site is twice in Tell, and no verdict is Owed for an epoch above Highest.
type Debts struct {
	// Owed are the MOVED verdicts that their sources have not confirmed.
	Owed []Owed

	// Stayed is the last attempt from another site that is sure to have passed no ownership.
	Stayed cluster.Epoch `cbor:",omitempty"`

	// Tell are the sites that have yet to confirm hearing of Site, Epoch and Presence.
	Tell []cluster.Site

	// HandedOver is the latest change of user that this site has made or been told of.
	HandedOver Revocation `cbor:",omitzero"`

	Departed Departed `cbor:",omitzero"` // replaced, never changed
}
