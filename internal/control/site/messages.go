package site

import (
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/access"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/health"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/control/vouch"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// Messages are all that agents send to each other.
var Messages = wire.NewUnion(map[byte]any{
	1: consensus.Raft{}, 2: consensus.Census{}, 3: consensus.Standing{}, 4: consensus.Reset{}, 5: consensus.Outlived{}, 195: consensus.Leaving{}, 196: consensus.Ticket{},

	10: replica.Probe{}, 11: replica.Probed{}, 12: replica.Append{}, 13: replica.Appended{},
	14: replica.Broken{}, 15: replica.Fetch{}, 16: replica.Fetched{}, 17: replica.Busy{}, 18: replica.Ask{}, 19: replica.Told{},

	20: handoff.Prepare{}, 21: handoff.Prepared{}, 22: handoff.Decline{}, 23: handoff.Seal{}, 24: handoff.Sealed{},
	25: handoff.Ready{}, 26: handoff.Release{}, 27: handoff.Open{}, 28: handoff.Opened{}, 29: handoff.No{},
	30: handoff.Poll{}, 31: handoff.Vote{}, 32: handoff.Inquiry{}, 33: handoff.Verdict{}, 34: handoff.Closed{}, 35: Mismatch{}, 36: MismatchHeard{},
	37: handoff.Doubt{}, 38: handoff.Cede{},

	120: logbook.Entered{}, 121: logbook.Recall{}, 122: logbook.Recalled{},

	150: AskMatch{}, 151: Matched{},

	40: Heartbeat{}, 41: Read{}, 42: Reading{}, 43: directory.Lost{}, 44: Sound{}, 45: Sounding{}, 46: Sounded{}, 47: ClockSample{}, 48: health.Ping{}, 49: health.Pong{},

	50: directory.Claim{}, 51: directory.Taken{}, 52: directory.Notice{}, 53: directory.Noticed{}, 54: directory.Locate{}, 55: directory.Located{}, 56: access.Revoked{}, 57: access.RevokedHeard{},
	58: directory.ListNames{}, 59: directory.NameList{}, 68: directory.Prove{}, 69: directory.Proven{}, 170: directory.Overtaken{}, 140: directory.Lodge{}, 141: directory.Lodged{}, 142: directory.Declare{}, 143: directory.Declared{},
	72: directory.WentBack{}, 73: directory.WentBackHeard{}, 186: directory.Poll{}, 187: directory.Polled{},

	64: access.AskTokens{}, 65: access.TokenList{}, 66: access.AskAges{}, 67: access.Ages{}, 180: access.UserNews{}, 181: access.UsersHeard{},

	70: Paused{}, 71: PausedHeard{}, 111: settings.Compare{}, 112: settings.Known{}, 113: settings.Tell{},

	80: copies.Purge{}, 81: copies.Purged{},

	90: copies.Checkpoint{}, 91: directory.AmILost{}, 92: directory.NotLost{},

	93: copies.AskKept{}, 94: copies.Kept{}, 95: copies.Borrow{}, 96: copies.AskPart{}, 97: copies.Part{},

	210: Evicted{},
	200: snapshots.Ask{}, 201: snapshots.Holds{}, 202: snapshots.Order{}, 203: snapshots.Nudge{}, 204: snapshots.AskPart{}, 205: snapshots.Part{}, 206: snapshots.NoPart{}, 207: snapshots.Erased{},
	82: snapshots.AskDeletions{}, 83: snapshots.Deletions{}, 84: snapshots.Disowned{},

	215: vouch.Ask{}, 216: vouch.Answer{},

	220: sitelease.Ask{}, 221: sitelease.Held{},
})

// Lane returns how one of Messages travels. Within a site, Relayed is Datagram.
//
// A census shares Raft's lane, so that a node which can follow the ledger can also be admitted to it.
// So does a heartbeat: among datagrams it could wait behind users' screens, and a node that holds its lease be taken for dead.
func Lane(msg any) wan.Lane {
	switch msg.(type) {
	case consensus.Raft, consensus.Census, consensus.Standing, consensus.Reset, consensus.Leaving, consensus.Ticket, Heartbeat:
		return wan.Control
	case Sounding, replica.Message, copies.Checkpoint, copies.AskKept, copies.Kept, copies.Borrow, copies.AskPart, copies.Part, snapshots.Part, snapshots.Deletions:
		return wan.Bulk
	case handoff.Release, handoff.No, handoff.Inquiry, handoff.Verdict, handoff.Closed, handoff.Doubt, handoff.Cede:
		return wan.Relayed
	}
	return wan.Datagram
}

// priority says which of Messages go first at a node that cannot keep up.
func priority(msg any) loop.Priority {
	switch msg.(type) {
	case consensus.Raft, consensus.Census, consensus.Standing, consensus.Reset, Heartbeat, health.Ping, health.Pong:
		return loop.High
	case directory.Locate, directory.Poll, directory.Claim, directory.Notice, directory.Noticed, access.AskTokens, snapshots.Ask, snapshots.Nudge: // their number goes by that of requests, and each is repeated until answered
		return loop.Low
	}
	return loop.Normal
}
