// The JSON form of the messages in proto/driftdesk/v1 that the page uses. A field that has its zero value is left out.

type Uint64 = string
/** Such as "0.25s". */
type Duration = string
/** RFC 3339. */
type Timestamp = string

interface ClusterNode { name: string, up?: boolean, voter?: boolean, release?: string, draining?: boolean, desktops?: number, memoryBytes?: Uint64, memoryUsedBytes?: Uint64 }

interface OffsiteCopy { site?: string, asOf?: Timestamp, noneSince?: Timestamp, missesGoal?: boolean }
interface OffsiteCopies { goal?: Duration, noOtherSite?: boolean, copied?: number, uncopied?: number, fresh?: number, missingGoal?: number, oldest?: Duration }

interface Alarm { code?: string, text: string, severity?: string, advice?: string, runbook?: string }

interface Site {
  offsite?: OffsiteCopies
  name: string, error?: string, leader?: string, nodes?: ClusterNode[], alarms?: string[], alarmDetails?: Alarm[]
  desktops?: number, moves?: number, degradedDesktops?: number, draining?: boolean, movesPaused?: boolean
  copyAheadOff?: boolean, uplinkMbit?: number, downlinkMbit?: number, rebootedDesktops?: number, unreachableDesktops?: number
}

interface LinkLoad { capacity?: Uint64, moves?: Uint64, copyingAhead?: Uint64, users?: Uint64, fromSites?: Record<string, Uint64> }

interface Observation { site: Site, out?: LinkLoad, in?: LinkLoad, moves?: Move[] }

interface News { node: string, operator: string, role: string, sites: string[], observations: Observation[] }

interface Round { number: number, began: Duration, bytesLeft?: Uint64 }

interface Move {
  id: string, desktop: string, from: string, to: string, toNode?: string, state?: string, reason?: string, byUser?: boolean
  requested: Timestamp, ended?: Timestamp, round?: number, rounds?: Round[], attempts?: number, movesAhead?: number
  figuresUnknown?: boolean, bytesLeft?: Uint64, bytesSent?: Uint64, wholeBytes?: Uint64, lastDeltaBytes?: Uint64, dirtyBytesPerSecond?: Uint64
  freeze?: Duration, forecastFreeze?: Duration, forecastArrival?: Duration
  by?: string, user?: string, took?: Duration, timeSpent?: TimeSpent, punctuality?: string, kind?: string, reboot?: { cause: string }
  /** The page's own mark, for one whose site no longer answers. */
  old?: boolean
}

interface TimeSpent { queued?: Duration, sending?: Duration, held?: Duration, queuedAt?: string, heldBy?: string }

interface Spread { median: Duration, p95: Duration, max: Duration }

interface MoveFigures {
  onTime?: number, late?: number, onTimePercent?: number, refusedOrFailed?: number, overdue?: number, uncounted?: number
  movedAhead?: number, found?: number, wrongGuesses?: number
  wait?: Spread, freeze?: Spread, timeSpent?: TimeSpent
}

interface LinkReport {
  site: string, direction: string, moves: MoveFigures, madeLate?: number, neededCapacity?: Uint64, moveSeries: Uint64[], copyAheadSeries: Uint64[], userSeries: Uint64[]
  use: { moveBytes?: Uint64, copyAheadBytes?: Uint64, userBytes?: Uint64, capacity?: Uint64, full?: Duration, longestQueue?: number }
}

interface RushReport {
  until: Timestamp, dueWithin: Duration, total: MoveFigures, links?: LinkReport[], slowest?: Move[], unreachableSites?: string[], truncatedSites?: string[], lostSites?: string[]
  seriesStart: Timestamp, step: Duration, onTimeSeries: number[], lateSeries: number[]
}

interface LinkDemand { dueBytes?: Uint64, roomBytes?: Uint64, by: Timestamp }

interface SiteForecast { site: string, moves?: number, late?: number, lateWithRoom?: number, onTimePercent?: number, in?: LinkDemand, out?: LinkDemand, mbit: number, inMbit: number, outMbit: number, neededMbit?: number }

interface Deletion { operator: string, deleted: Timestamp, until: Timestamp }

interface Outlook { trips?: { to: string, time: Timestamp, chance?: number }[], goesAheadTo?: string, goesAhead?: Timestamp, staysBecause?: string }

interface Desktop {
  offsite?: OffsiteCopy
  name: string, state?: string, site: string, host?: string, epoch: Uint64, replicas?: string[], user?: string, image?: string
  memoryBytes: Uint64, diskBytes: Uint64, overlayBytes?: Uint64, moves?: Move[], pin?: { operator: string, reason?: string }
  stalls?: { ended: Timestamp, length: Duration, cause: string, rebooted?: boolean, lengthAtMost?: Duration }[], deletion?: Deletion, trouble?: string, failsOver?: Timestamp, guestAtFault?: boolean
  cameAhead?: Timestamp, bookings?: { date: string, site?: string }[], outlook?: Outlook
}

interface DesktopSummary {
  name: string, site: string, hearsay?: boolean, state?: string, host?: string, user?: string, image?: string
  memoryBytes?: Uint64, standbySites?: string[], move?: Move, degraded?: boolean, pinned?: boolean, offsite?: OffsiteCopy, deletion?: Deletion, trouble?: string
}

interface Standby { site: string, error?: string, keeper?: string, refreshed?: boolean, bytesBehind?: Uint64, compared?: Timestamp, diskAsOf?: Timestamp, obstacle?: string }

interface Snapshot { id: string, name: string, kind: string, taken: Timestamp, by?: string, sites?: string[], stray?: boolean, user?: string, otherUser?: boolean }

interface SiteSkew { site: string, named?: boolean, desktops?: number, lacks?: { layer: string, nodes: string[], wholeSite?: boolean }[] }

interface ImageSkew { name?: string, layers: string[], sizeBytes?: Uint64, sites: SiteSkew[] }

interface Drain { target: string, operator?: string, done?: boolean, desktopsAtStart?: number, desktops?: number, moving?: number, deleted?: number, obstacles?: string[], cautions?: string[] }

interface ClusterEvent {
  site: string, seq: Uint64, time: Timestamp, by?: string, byUser?: boolean, action: string, subject?: string, detail?: string
  length?: Duration, freeze?: Duration, bytesSent?: Uint64, moveId?: string, ofDesktop?: boolean
}

interface Forecast { refusal?: string, wait?: string, alreadyThere?: boolean, bytes?: Uint64, layerBytes?: Uint64, duration?: Duration, freeze?: Duration }

/** Each procedure's request and response. The relay lets through only these, and WatchSites. */
interface Procedures {
  SearchDesktops: [
    { query: string, site: string, filter?: string, after: string, silentSites: string[], limit?: number },
    { desktops?: DesktopSummary[], matches?: number, more?: boolean, unreachableSites?: string[] },
  ]
  GetDesktop: [{ name: string, withDeleted?: boolean }, { desktop: Desktop, revision?: string }]
  ListSnapshots: [{ name: string }, { snapshots?: Snapshot[], bytes?: Uint64, unreachableSites?: string[] }]
  TakeSnapshot: [{ requestId: string, name: string, snapshot: string, seen?: string }, { snapshot: Snapshot }]
  RollBackDesktop: [{ name: string, snapshot: string, seen?: string }, { undo?: Snapshot }]
  ListLostDesktops: [{ site: string, asIfLost: boolean }, { desktops?: { checkpoints?: { asOf: Timestamp, deleted?: boolean }[] }[], unreachableSites?: string[] }]
  ListStandbys: [{ name: string }, { standbys?: Standby[] }]
  GetImageSkew: [{}, { images?: ImageSkew[], unreachableSites?: string[], unreachableNodes?: string[] }]
  ListEvents: [
    { action: string, subject: string, by: string, query: string, limit: number },
    { events?: ClusterEvent[], more?: boolean, unreachableSites?: string[], staleSites?: string[] },
  ]
  ListMoves: [{ site?: string, user?: string, desktop?: string, late?: boolean, slowest?: boolean, since?: Timestamp, limit: number }, { moves?: Move[] }]
  ReportRush: [{ site: string, since?: Timestamp }, RushReport]
  ForecastRush: [{ linkMbit: Record<string, number>, commuters: number }, { expected: RushReport, sites?: SiteForecast[], late?: Move[], staying?: number, unmeasured?: number, closedSites?: string[] }]
  ForecastMove: [{ name: string, to: string }, Forecast]
  RequestMove: [{ id: string, name: string, to: string, seen?: string }, { move: Move }]
  PrepareMove: [{ name: string, site: string, seen?: string }, {}]
  StartDesktop: [{ name: string, seen?: string }, {}]
  RestartDesktop: [{ name: string, seen?: string }, {}]
  SleepDesktop: [{ name: string, seen?: string }, {}]
  StopDesktop: [{ name: string, force: boolean, seen?: string }, {}]
  CancelMove: [{ name: string, id: string }, { move: Move }]
  ListDrains: [{ site: string }, { drains?: Drain[] }]
  GetRevision: [{ site: string }, { revision?: string }]
  StartDrain: [{ target: string, seen?: string }, { drain: Drain }]
  EndDrain: [{ target: string, seen?: string }, {}]
}
