package policy

import "time"

// Constants of the user's day. A scenario's time_scale speeds them up, and their type makes sure of that.
const (
	// OnTime is how soon after its request a move should arrive, unless an operator says otherwise. A commute averages 28 minutes.
	OnTime = 15 * Minute

	// A move that will be late goes before copying ahead if the link carries it in smallMove, as it does a regular commuter's,
	// or if its user's screen takes as much in the rest of a rush.
	smallMove, restOfRush = Minute / 6, Hour

	// One that the link carries in secondChanceMove counts as requested anew, once it has waited secondChanceAfter times as long as it should have.
	secondChanceMove, secondChanceAfter = Minute / 2, 1.8

	// A late move also goes before copying ahead once it has waited out a whole rush. After twice that, the oldest even gets a part of the link before moves that can be on time.
	overdueAfter, starvedAfter = 2 * Hour, 4 * Hour

	// Before that, a late move is worth a trip for each hour that it has waited, and passes the copies ahead that are worth less for each byte.
	// It is held against the copy that is so far back in their queue, since the first are often inquiries and remnants.
	waitOfATrip, rivalDepth = Hour, Minute

	// A link cannot catch up if its late moves would take swampedAfter, and either its useful copies swampedCopies or all its moves swampedMoves.
	// It stays swamped until the copies would not, since late moves also dwindle as their users go home, and until the moves are under swampedAfter.
	// To serve those first would leave tomorrow's standbys stale, and make more users wait.
	swampedAfter, swampedCopies, swampedMoves = 2 * Hour, 12 * Hour, 4 * Hour

	// swampedPatience is when a move is starved there. After one day there would always be one, and its part is more than the link has to spare.
	swampedPatience = 3 * Day

	// Each late move then has only its bid, at a trip for each swampedWait.
	// One that could be on time must leave room for the better copies to go within swampedRush, since nothing that is put off is made up later.
	swampedWait, swampedRush = Day, 12 * Minute

	// A new move counts as longer by a part of what is left of newFor.
	newFor, newPart = Minute / 15, 4

	// ReviewEvery is how often a host works out again where its desktops are likely to go.
	ReviewEvery = 15 * Minute

	announcedLife = Day         // of an operator's hint, which may be given the evening before
	passingLife   = 30 * Minute // of a hint from a user on the way, which is about a commute
	lateBy        = 3 * Hour    // that a user may be, and still be expected to make the usual trip

	// A day of a user's habit comes to count for 1/e in habitFades, and one on which they stayed for nothing after habitLife.
	habitFades, habitLife = 21 * Day, 140 * Day

	punctuality = 20 * Minute // the scale of the logistic spread around each time at which a user has left
	soonFades   = Day         // a copy for a trip that is so far off counts for 1/e, since the link has other chances to carry it

	// A desktop with no precedent is expected to stay for guessedStay, a long night, and always for guessedLeft more.
	guessedStay, guessedLeft = 12 * Hour, 2 * Hour

	// A site that is booked gets a standby from bookedAhead before the date. Its user is expected guessedStart into that, if nothing else is known.
	bookedAhead, guessedStart = 2 * Day, 8 * Hour

	goneHomeAfter = 5 * Hour  // for which a desktop has been left alone, since it was used at work
	rebootNear    = 16 * Hour // from when memory is no longer copied ahead, before a reboot that is scheduled

	leastLeft    = 10 * Minute // that a desktop is expected to stay, even when it is due to leave
	leastWatched = Hour        // over which a desktop's changes are spread, so that its first minutes do not stand for a day
	churnFades   = 2 * Hour    // the time in which they come to count for 1/e, so that an idle night does not stand for a day's work
	longestLook  = 10 * Minute // between two scans; a regular's changes in that time take the link about a second
	heatFades    = 8 * Hour    // the time in which a page's change comes to count for 1/e; about a workday
)

// Moving ahead of the user.
const (
	// UseGap is the longest break within one use. It outlasts a lunch, or breaks would push the weeks before them out of the record.
	UseGap = 90 * Minute

	// SilentFor is how long a user who has gone with no farewell counts as connected. A desktop rests as long before it leaves home.
	SilentFor = 20 * Minute

	// AheadDeclinedFor is how long a site is left alone, once it has refused or failed a desktop's move ahead.
	AheadDeclinedFor = Hour

	// A desktop goes to a site at which its user will next be with aheadChance, and leaves it again once that is below backChance.
	aheadChance, backChance = 0.5, 0.2

	// It goes at most so long before its user, and only once it has been idle for a part of that time.
	// If that relieves a crowded link, it may go as much as relievingBy before.
	aheadBy, relievingBy, restPart = 9 * Hour, Day, 6

	leastHabit    = 2   // trips, since one may have been a visit
	aheadLackPart = 256 // of its memory, that its standby may still lack as the move is requested
	rightWorth    = 0.3 // of a copy back home, if the guess proves right, against one that undoes a wrong guess
	keptRoomPart  = 5   // of a site, for those who ask
)

// Where a desktop goes next, and when. These are counts and chances.
const (
	// A desktop is copied ahead to this many sites at most, besides hints and its commute. A booking leaves the others at most unbookedChance.
	mostLearned, unbookedChance = 2, 0.2

	// A trip out of this site counts for this share of the next one. The last trip counts for this much towards going back.
	tripFading, goingBack = 0.8, 0.75

	weekdayWeight = 8    // of a precedent on the same day of the week, which must outvote the six other days
	earlyShare    = 0.4  // of precedents that left before the time for which a standby is made ready
	readyChance   = 0.4  // that a user has left by the day for which it is, once their days are known
	leastExpected = 0.01 // of a trip that is shown
	passingChance = 0.3  // that a user stops at a site that they are coming closer to
	usefulChance  = 0.5  // below which a copy goes only if the link has nothing better to do

	// Whether a user comes on some day of the week is judged by that day in earlier weeks, and this much by each other day.
	// A guess counts as one of those, so a user of whom nothing is known is expected daily.
	otherDayWeight, guessedChance = 1.0 / 32, 0.9

	sheetWeight     = 2    // the weeks for which the sheet's usual days count
	bookingsGuessed = 10   // that count as kept with guessedChance, besides a user's own
	leastDoubt      = 0.12 // that is left of any habit, on a day that has been booked

	missedAmong = 8 // of its last trips from a site, that count towards missedWeights

	// What a desktop will change counts for more than what it lacks already: some of that is sent twice, and it does the same on its next stay.
	churnWeight = 1.6

	// A much dearer user's turn makes several others late. It comes after turnAfter trips and up to turnSpread more,
	// so that not all have theirs on one day. From then on each late trip makes the copies worth turnWeight times as much.
	turnAfter, turnSpread, turnWeight = 5, 5, 4

	// A page may change again this many times by chance alone, as each does where small writes are scattered over all memory.
	// One that has been copied ahead whole has no such allowance: sending it twice is dear, and a small write to it can wait.
	chanceRepeats = 1.5

	// Over days, scattered writes reach every page many times. So a page is also let off what is usual in its volume,
	// and so many times the root of that, up to mostScattered. What is usual is judged by a sample, less its hottest part.
	scatteredSpread, mostScattered = 2.5, 6
	scatteredSample, hottestPart   = 120, 5

	// A page's chance of lasting counts to this power. Above 1, a page that is likely to be sent twice also pays for the link's time that it wastes.
	lastingWeight = 3
)

// missedWeights is what a desktop's copies count for, by how many of its trips were late.
// After one, users who cost about the same take turns, which is free. After two, a heavy user goes before ordinary ones.
var missedWeights = [...]float64{1, 1.2, 2.6, 3.3}

// lasting is the least chance, for each tier, that its pages stay as they are until the desktop leaves.
var lasting = [...]float64{0.8, 0.5, 0.2}

// Constants of the network and the machines follow. They are never scaled.
// Sizes are in bytes, and rates in bytes a second. A "part" is a divisor: 4 means a quarter.

// The link.
const (
	// goodputPerMille is what flows may send of a link's rate. Headers take 3.7%, and the rest is room for acknowledgements, retransmissions and control.
	goodputPerMille = 945

	// fullPerMille takes most of that room, on a crowded link where nobody waits and so nobody feels a queue.
	fullPerMille = 957

	// LANRate stands for the link inside a site, until that has shown more than a gigabit port carries.
	LANRate = 128 << 20
)

// Demands and grants.
const (
	activeRepeat      = 50 * time.Millisecond  // between the demands of a flow that is sending
	waitingRepeat     = 500 * time.Millisecond // and of one that is not, before any Grant.Quiet
	demandGap         = 10 * time.Millisecond  // the least between two, however fast the need changes
	firstAnswerWithin = 500 * time.Millisecond // for which a new flow counts on a scheduler that it has yet to hear
	grantLife         = 2 * time.Second        // outlasts the election of a new scheduler

	// A scheduler forgets a flow after this many missed demands. One that is sending holds room, so it goes sooner.
	missedActive, missedWaiting = 6, 3

	// A waiting flow is silent for a part of its expected wait, and at most so long. It then costs its link about 20 bytes a second.
	quietPart, longestQuiet = 4, 16 * time.Second

	rateStepPart = 25 // a smaller change of rate is not worth a grant
	newsPart     = 4  // and a smaller change than this waits for the next demand
)

// The schedule.
const (
	// Moves are admitted as if they had this share of the link, since shorter ones will be requested meanwhile.
	plannedShare = 0.9

	cutoverTime = 500 * time.Millisecond // from the end of a move's long rounds until it has arrived, on a busy link

	// A move counts as shorter by the share of its time that is left, to this power. While waiting users
	// have screens it is lower, since those whom a long move passes then cost the link as they wait.
	urgencyPower, screensUrgencyPower = 3.0, 2.0

	// A move counts as at most so many times shorter for being nearly due. It does so this long before, since even a small one takes that in a queue.
	mostUrgency, urgentBefore = 1000.0, time.Second

	dueMargin   = 2 // a lane is widened to so many times the rate that would only just make its move on time
	starvedPart = 4 // of the link, that a starved move takes from those that can be on time

	// lookahead is how long before its end a flow begins to hand the link to the next. It hides the grant's round trip.
	lookahead = 40 * time.Millisecond

	smallestSharePart = 16 // a flow gets nothing rather than less of the link
	usersPart         = 4  // what users as a whole keep of the link, while others want it

	// Flows that the link could carry in so long are served a few at a time. Nobody waits for a copy ahead, so its bar is higher.
	shortMove, shortRefresh = 2 * time.Second, 4 * time.Second
	leastLanes, mostLanes   = 3, 8

	// mostSessions is how many transfers may send at once from one node, and to one. A crowd of small ones would otherwise take all its cores.
	mostSessions = 6

	// soonPlace is how near the head of its queues a move opens its session, which hides the greeting and the loading of its memory.
	soonPlace = 2 * mostLanes

	// EarlySessions is how many moves a node begins before it has heard of their place, so that on a free link the grant comes with the welcome.
	EarlySessions = 2

	// InquiryBytes is the nominal size of a transfer that has yet to learn what its receiver holds.
	InquiryBytes = 64 << 10

	// A cutover asks for a part of the link, for its parity and to let the queue drain: at most this part, and half of what the move had.
	// A move has less only in a long queue, where several cut over each second and would hold much of the link idle.
	cutoverPart = 4
)

// Finding a link's real rate.
const (
	// AdjustEvery is how often a schedule that has flows must plan.
	AdjustEvery = 50 * time.Millisecond
	sampleLife  = 3 * activeRepeat

	targetQueue = 12 * time.Millisecond // the delay that flows may add; a link's own jitter must fit under it too

	// A longer queue is drained over about this long, by at most this share of the rate.
	drainOver, maxDrain = 200 * time.Millisecond, 0.25

	maxDoubt      = 0.2              // the share that delay alone, which may be only jitter, takes off a rate that has not failed
	collapseAfter = 8                // adjustments in a row with a queue and blocked flows, after which the link has shown its real rate
	forgetOver    = 30 * time.Second // of no samples, in which what was found is forgotten

	loadOver  = time.Second // the time constant of a Load; it spans many of a slow link's chunks
	leastLoad = 4 << 10     // the rate below which traffic has died away
)

// Pacing.
const (
	// A write is cut into chunks of about chunkTime at the granted rate, and no more than catchUp is made up for later.
	chunkTime, leastChunk, catchUp = 2 * time.Millisecond, 8 << 10, 10 * time.Millisecond

	usageWindow  = 200 * time.Millisecond // over which what a flow achieves is judged
	leastTelling = 512 << 10              // below this rate, a round trip measures the peer's delayed acknowledgements and not the path

	// MeterEvery is how often users' traffic is measured. It spans several frames of a screen.
	MeterEvery = 200 * time.Millisecond

	leastMetered = 8 << 10                // a lower rate, such as typing, costs less than its demands would
	leeway       = 250 * time.Millisecond // of its traffic, that a user's sender may be ahead of its grant
	smallPacket  = 300                    // an acknowledgement or a keystroke, which may borrow as much again
)

// Rounds and batches.
const (
	batchTime = 50 * time.Millisecond // for which a batch should hold the link

	leastBatch = 128 // pages, which compress well together

	// MostBatch is the most pages in one, which keeps its buffers small.
	MostBatch = 2048

	aheadBatchPart = 256                    // of the memory, at most, since copying ahead goes on all day
	reserveTime    = 400 * time.Millisecond // that a long round encodes ahead of the link, which then stays full through pages that come to almost nothing
	holdHotFor     = 100 * time.Millisecond // a move holds back pages that keep changing while the others would take this long
	utmostFrom     = 2 * time.Second        // of the link, which repays the start of the slowest encoders

	// EncodingCores leaves room, within two cores, for reading, hashing, splices and the shadow.
	EncodingCores = 0.6

	// A cost is estimated from a part of the pages, within bounds, unless a round has shown it recently.
	samplePart, leastSamples, mostSamples = 16, 24, 256
	recently                              = 200 * time.Millisecond
	priceLife                             = time.Minute // while a transfer waits and its size hardly changes

	loadRate = 512 << 20   // at which a receiver puts memory into a process
	loadLead = time.Second // by which that should be done before the rounds are

	// Each round sends the hottest pages again, so one that only waits for the load takes at least idleRound.
	// It takes up to longestIdleRound if that keeps its work to a part of the time, since the load needs the cores.
	shortestRound, idleRound       = 10 * time.Millisecond, 200 * time.Millisecond
	longestIdleRound, idleWorkPart = time.Second, 32

	// A page's streak of changes is forgotten after this long without one, and counts up to this many.
	coolAfter, longestStreak = 10 * time.Minute, 5
)

// Copying ahead.
const (
	// ShortestLook is the least time between two looks at a desktop. The first few come that quickly, to show which pages keep changing.
	ShortestLook, firstLooks = time.Second, 4

	scanRate       = 512 << 20        // of memory that a node scans for each desktop, which takes well under 1% of a core
	longestScanGap = 15 * time.Second // however large it is
	lookPart       = 8                // of the time that a desktop has stayed, or has left, between two looks
	queuedLooks    = 4                // times less often, while it waits for the link

	// A standby is refreshed once it lacks this many bytes on the link, or this part of the memory's size for each hour
	// that the desktop should stay, up to a day. So refreshes are few and large until it is about to leave.
	leastRefresh, refreshPart = 64 << 10, 4096

	refreshPages = 8192        // or this many pages, however little has changed in each: a move would have to read and hash them all
	confirmEvery = time.Minute // or once its keeper has not been heard for this long, since it may have lost the standby

	// A refresh of less than this, or than this part of the memory's size, is worth that much less for each byte: a session costs
	// round trips and work, and sends some pages twice. Larger ones all count in full, so that only cost decides who is given up.
	fullRefresh, fullRefreshPart = 1 << 20, 512

	burstPart = 32 // of the memory's size; more than that between two looks is not churn

	// A rollout repays its bytes even if only one of so many desktops installs it. It is then worth as much as a copy that costs a mebibyte in all.
	repayingTravellers, rolloutWorth = 8, 1
)

// The pause.
const (
	// ReadyDeadline is how long after the pause the source may still release the desktop. It is half of the promised freeze.
	ReadyDeadline = 250 * time.Millisecond

	readyBudget = ReadyDeadline - 40*time.Millisecond // how soon READY must be forecast; the rest is slack

	// The work in a freeze besides the link's: pausing and syncing, and for each page, hashing and coding at both ends.
	fixedWork, pageWork = 10 * time.Millisecond, 10 * time.Microsecond

	lullBar    = 15 * time.Millisecond // a lull is a moment at which the freeze would be at most this much over its least
	slightWork = 3 * time.Millisecond  // that another sprint would not be worth its parity to halve

	// While a pause must wait, sprints are this far apart, and further by a part of the attempt's age.
	sprintGap, sprintSlowing = 20 * time.Millisecond, 32

	// No sprint is sent for less work than this, until the last is staleTrips round trips old. Even an empty one has 5 kB of parity.
	triflingWork, staleTrips = time.Millisecond, 2

	// checkpointEvery weighs the moment for which a checkpoint stops the desktop against what the screen may have changed since.
	checkpointEvery = 500 * time.Millisecond

	// The wait between attempts lets in a cancel or a newer request, which the ledger takes only while none is open. It grows with each.
	betweenAttempts, attemptBackoff = 30 * time.Millisecond, 100 * time.Millisecond

	sprintAcross = 3 // the first waits between attempts; the later ones are too long to hold a part of the link for

	betweenPauses = 500 * time.Millisecond // keeps a user from feeling two pauses as one
)

// Refusals and retries.
const (
	mostPauses = 20 // that leave a desktop where it was

	// A move is hopeless once this many rounds, and this long with the link, have not brought what is left down by a tenth.
	patienceRounds, patience = 3, 20 * time.Second

	// GaugeWindow is the time whose changes are about the most that a last delta could carry. A converged move's is a part of them.
	GaugeWindow, lastDeltaPart = ReadyDeadline, 5

	// UnscheduledFor is how long a transfer that has a session waits with no word from a scheduler.
	UnscheduledFor = 20 * time.Second

	runawayWindows        = 16      // in a row with too many changes, which outlast a burst
	leastCosts, keptCosts = 20, 200 // samples that a gauge needs, and keeps

	retryAtFirst, retryAtMost = 20 * time.Millisecond, time.Second
	shunAfter, mostFruitless  = 5, 20            // transfers that sent, and left the receiver lacking as much
	fruitlessFor              = time.Minute      // the least that those must span
	giveUpAfter               = 10 * time.Minute // for which a move may go on failing with nothing sent
	cutOffAfter               = 2 * time.Minute  // without a word from any other site, which is many times a sound node's longest silence
	declinedFor               = 10 * time.Minute // before a site that has refused a standby is asked again
	heldFor                   = 15 * time.Second // and one whose operator holds transfers up
)

// Dry runs.
const (
	dryWindows = 8  // of the gauge, for which the desktop is watched
	mostRounds = 64 // that are played through

	// A move takes this many round trips, and this long in ledgers and processes, besides its rounds.
	overheadTrips, overhead = 10, 150 * time.Millisecond
)

// Checkpoints of a standby's disk.
const (
	// On an idle link a standby gets one as soon as its blocks come to checkpointRate, within these bounds.
	// The soonest is less than confirmEvery, so that one session serves both.
	soonestCheckpoint, latestCheckpoint = 45 * time.Second, 15 * time.Minute
	checkpointRate                      = 16 << 10

	// checkpointTrickle is the most that they take of a busy link, before encoding. For 300 standbys that is 0.6% of 100 Mbit/s.
	checkpointTrickle = 256

	// CheckpointBatch is how many blocks are read at one moment.
	CheckpointBatch = 1024
)
