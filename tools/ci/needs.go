package main

import (
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

// What a turn is for, unless needs asks for more.
var (
	aCluster     = turn.Need{Cores: 1.5, Length: 20 * time.Second}
	aRaceCluster = turn.Need{Cores: 2.2, Length: 20 * time.Second}
	aPackage     = turn.Need{Cores: 4, Length: 15 * time.Second}

	// Few desktops move in the audit's long cut, so it needs fewer cores than the rest of the audit. It starts first, and ends before the queue does.
	aLongCut = turn.Need{Cores: 6, Length: 8 * time.Minute}

	// These run only two at a time, so they start early.
	aDiskCluster = turn.Need{Cores: 2, Length: time.Hour}
)

// needs lists the packages, and the tests of real clusters, that take more cores or time than most.
// A test's entry holds for each of its subtests that takes a turn. Lengths only decide the order.
var needs = map[string]turn.Need{
	// It excuses no stop that its own faults do not explain, and uses six cores.
	audit: {Cores: 16, Length: 4 * time.Minute},

	// An emulated guest that is 80 ms away has little slack. Its move is rightly refused once it gets under half of a core.
	"TestALinuxGuestMovesWithItsConsoleAndItsScreen": {Cores: 6, Length: 3 * time.Minute},
	"TestAGuestsOwnServicesLastThroughTwentyMoves":   {Cores: 6, Length: 3 * time.Minute},

	// Each has a browser beside its cluster, and all but the first two an emulated guest.
	"TestThePageSignsInOnlyWhomItShould":                      {Cores: 3},
	"TestThePageWakesASleeperAndKeepsItAwake":                 {Cores: 3},
	"TestThePageTakesFastTypingThroughMovesAndAGatewaysCrash": {Cores: 6, Length: time.Minute},
	"TestThePageSizesTheScreenAndSharesTheClipboard":          {Cores: 4},
	"TestThePageSaysWhyADesktopIsStillAndRestartsIt":          {Cores: 4, Length: time.Minute},
	"TestThePageTellsAUserWhoIsKeptOutWhy":                    {Cores: 4, Length: time.Minute},
	"TestConnectNeedsNoUDP":                                   {Cores: 2.5, Length: time.Minute},

	// These faults leave a freeze little slack.
	"TestAFaultAtEveryStepOfACutover":                             {Cores: 2.5, Length: 45 * time.Second},
	"TestSilentDropsAndOneWayCutsAtEachStage":                     {Cores: 2.5, Length: 45 * time.Second},
	"TestTheFreezeHoldsWithTheSlowestSyncsAndPathThatArePromised": {Cores: 4},
	"TestTheFreezeHoldsThroughAFaultWithTheSlowestSyncsAndPath":   {Cores: 4},

	// These count bytes or seconds that late timers add to, with little to spare: see journal/stalled-daemons.md.
	"TestWaitingStandbysCostTheirLinkLittle":              {Cores: 3, Length: 45 * time.Second},
	"TestUnchangedStandbysCostTheirLinkLittle":            {Cores: 2.5, Length: 45 * time.Second},
	"TestNothingOnTheWireGrowsWithUnchangedMemory":        {Cores: 3},
	"TestMovesGoOnWithinTwoSecondsOfTheirSchedulersDeath": {Cores: 2.5},
	"TestTheLabDrivesACalendar":                           {Cores: 2.5, Length: time.Minute},

	"TestACrowdOfRequestsArrivesAndRebootsNobody":            {Cores: 8},
	"TestRestartingEveryDaemonOnANewBinaryRebootsNoDesktop":  {Cores: 4},
	"TestAnUpgradeFromTheLastReleaseRebootsNoDesktop":        {Cores: 4},
	"TestAPlannedRestartOrReloadHoldsNoWriteAndNoConnection": {Cores: 4},
	"TestTenSitesAreUpgradedWhileUsersComeAndGo":             {Cores: 4, Length: 150 * time.Second},

	// These are only long.
	"./internal/guest/qemu":                                       {Length: 220 * time.Second},
	"./internal/lab/network":                                      {Length: 70 * time.Second},
	"./internal/storage/image/qcow2":                              {Length: 50 * time.Second},
	"TestALinuxGuestOutlivesFaults":                               {Length: 180 * time.Second},
	"TestALinuxGuestsUnsavedWorkOutlastsASleepAMoveAndItsNode":    {Cores: 2, Length: time.Minute},
	"TestTheConsole":                                              {Length: 110 * time.Second},
	"TestAKeyThatIsSealedInTheTPMGoesWhereverTheDiskDoes":         {Cores: 3, Length: 4 * time.Minute},
	"TestAVirtualMachineHasAllItsDevicesThroughoutAnUpgrade":      {Length: time.Minute},
	"TestAGuestReachesOnlyWhatItMayAndOnlyWhileItIsTheOwner":      {Length: 100 * time.Second},
	"TestTheNotesPageThroughOutages":                              {Length: 100 * time.Second},
	"TestAConnectionThatNeverReachedALostSiteOutlivesTheDoubt":    {Length: time.Minute},
	"TestADesktopIsNotRecoveredWithoutItsLayers":                  {Length: time.Minute},
	"TestADiskThatNeverRestsIsRecoveredAsItWasAtOneMoment":        {Length: time.Minute},
	"TestALostSitesDesktopsAreRecoveredFromTheirStandbys":         {Length: time.Minute},
	"TestARecoveredDesktopIsNotGivenToItsUsersNamesake":           {Length: time.Minute},
	"TestARecoveredDesktopWaitsForASecondCopyOfItsLayers":         {Length: time.Minute},
	"TestARecoveryPassesOverCheckpointsThatHaveRotted":            {Length: time.Minute},
	"TestConnectServesADesktopThatResumedInItsOldEpoch":           {Length: time.Minute},
	"TestConnectServesADesktopThatResumedInItsOldEpochAndMovedOn": {Length: time.Minute},
	"TestDeclaringASiteLostEndsTheDoubtAboutACutover":             {Length: time.Minute},
	"TestForecastsMatchRealMovesOnAShapedLink":                    {Length: time.Minute},
	"TestMovesArriveWhileANodeIsOffTheWAN":                        {Length: time.Minute},
	"TestRedisClientsRunThroughTwentyMoves":                       {Length: time.Minute},
	"TestTheNotesPageKeepsTheLastCopyThroughAReloadAndARecovery":  {Length: time.Minute},
	"TestUsersAndTheirTokens":                                     {Length: time.Minute},
}

// clustersOf has the tests that start many clusters.
var clustersOf = map[string]int{"TestAFaultAtEveryStepOfACutover": 60, "TestSilentDropsAndOneWayCutsAtEachStage": 4}

func needOf(name string, usual turn.Need) turn.Need {
	own, listed := needs[name]
	if !listed {
		test, _, _ := strings.Cut(name, "/")
		own = needs[test]
	}
	return turn.Need{Cores: max(own.Cores, usual.Cores), Length: max(own.Length, usual.Length)}
}
