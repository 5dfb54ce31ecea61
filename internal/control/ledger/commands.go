package ledger

import "github.com/driftdesk/driftdesk/internal/base/wire"

// Stored entries name their commands by these numbers, so none is ever changed or used again.
var commands = wire.NewUnion(map[byte]any{
	1: SetHealth{}, 2: LoseNode{}, 3: LoseSite{}, 4: NameImage{}, 6: SetUplink{}, 5: Barrier{}, 7: SetSpace{}, 8: SetAilment{}, 9: RecordTraffic{},
	10: Create{}, 11: Grant{}, 12: SetPower{}, 13: Reboot{}, 14: Start{}, 15: Delete{}, 16: PowerOff{}, 17: Wake{}, 18: SetHardware{},
	20: List{}, 21: Unlist{}, 22: Assign{}, 23: Salvage{}, 24: Resign{}, 25: Yield{}, 26: Shun{}, 27: SetRot{}, 28: Forfeit{}, 29: SetHoldup{},
	30: RequestMove{}, 31: EndMove{}, 32: RecordStall{}, 33: Prepare{}, 34: Spread{}, 35: Mismatch{}, 36: Match{}, 37: MatchUnknown{}, 38: KeepMatch{}, 39: Once{},
	40: Keep{}, 41: Discard{}, 42: Open{}, 43: Accept{}, 44: Close{}, 45: Bar{}, 46: Forget{}, 47: Shift{}, 48: Withdraw{}, 49: Cede{},
	150: Lapse{},
	155: NoteAccepted{}, 156: NoteUnknown{}, 157: AwaitListeners{}, 158: Reconsider{}, 159: NotePause{},
	50: Register{}, 51: Learn{}, 52: Told{}, 53: Enrol{}, 54: NoteRelapse{}, 55: RelapseHeard{}, 56: CountTime{},
	60: SetUser{}, 61: AddToken{}, 62: SetPin{}, 63: Revoke{}, 64: Delivered{}, 66: Inherit{},
	70: StartDrain{}, 71: EndDrain{}, 72: Evacuate{}, 73: SetPause{}, 74: PauseDelivered{}, 75: DeferMove{},
	80: ForgetImage{}, 81: BeginUpload{}, 82: EndUpload{}, 83: SetUnstored{},
	85: SetUnable{}, 86: FailBoot{}, 87: NoteStandstills{},
	90: SetCommute{}, 91: Confront{}, 92: Choose{}, 93: Confirm{},
	100: NoteEra{}, 101: RelyOn{}, 102: WantSerial{}, 103: Assure{},
	104: MarkTake{}, 105: MarkDiscard{}, 106: MarkAwake{},
	110: AddSites{}, 111: SetSetting{}, 112: NoteNodeFile{}, 113: CarrySetting{},
	120: Trash{}, 121: Undelete{}, 122: Attest{}, 123: Erase{}, 124: Purge{}, 125: Purged{}, 126: Erased{}, 127: CountDown{},
	130: Adopt{}, 131: Recover{}, 132: Reregister{}, 133: LoseSilentNode{}, 134: LoseSilentSite{}, 135: EndDoubt{}, 136: Permit{},
	160: SetAside{}, 161: EraseAside{}, 162: Outdated{}, 163: Vouch{}, 164: Disown{}, 167: NoteTwin{}, 168: SettleTwin{},
	140: Witness{}, 141: Witnessed{}, 142: Corroborate{}, 143: Dismiss{}, 144: Checkpointed{}, 145: Enlist{},
	170: Trace{}, 171: Outrank{}, 172: Pursue{}, 173: Seek{},
	180: OweMismatch{}, 181: MismatchDelivered{}, 182: LearnUsers{}, 183: UsersDelivered{}, 184: RetellUsers{}, 185: BarCredentials{},
	195: SetDetours{},
	200: EndSiteLease{}, 201: BoundSiteLeases{}, 202: WaiveSiteLease{}, 203: GiveUpCutover{}, 204: NoteHeeding{}, 205: SwitchedOff{}, 206: NoteSilence{}, 207: NotePromises{},
	210: NoteOffsite{}, 211: Uncover{}, 212: PurgeMemory{}, 213: SpreadDisk{},
	215: RollBack{}, 216: AdvanceRollback{}, 217: NoteShortage{},
	225: StartRebalance{}, 226: Rebalance{},
	230: Book{}, 231: NoteUse{}, 232: MoveAhead{}, 233: ExpectReboot{},
	234: CountLease{}, 235: NoteLessee{},
	236: Sleep{}, 237: Saved{}, 238: FailDoze{}, 239: Rouse{}, 240: SetSleepAfter{}, 241: StayAwake{}, 242: SaveCame{}, 243: HoldSave{}, 244: LoseSave{},
	250: PowerCycle{},
})
