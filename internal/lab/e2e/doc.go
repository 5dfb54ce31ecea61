// Package e2e holds the tests that run whole clusters of real processes, and use them only as
// an operator would: through the API and the command line. What a desktop went through is taken
// from the desktop's own reports, and judged by package check.
//
// Tests without a build tag run on loopback, and need neither root nor any other program. The tag
// "external" adds those marked * below, and others that are long or need root, mkfs.ext4, fio or
// qemu-img. It also holds every desktop to the limit of 500 ms, so give it the machine to itself.
// Its nodes' data is then in memory, where each test decides how long a sync takes.
//
// The test binary is also the driftdesk command, and its daemons wait at each step of a cutover
// (see node.Hook), which is how TestAFaultAtEveryStepOfACutover strikes.
//
// # Failures that other systems shipped
//
//	KubeVirt 3504               TestSweepTheDirtyRateAcrossTheLinkRate *
//	QEMU 8b2395970a             TestMostlyZeroMemoryStillConverges *, TestNothingOnTheWireGrowsWithUnchangedMemory *
//	QEMU 7ca1dfad95             TestBurstWritesAndCutTheRateJustAfterTheDecisionToPause *
//	KubeVirt 15373              TestStopTheSourceThroughACutover *
//	Nova 1414065                TestDropTheLastReply
//	Nova 1732428                TestImageSkewIsMendedBeforeThePause *, TestAMoveIsRefusedIfNobodyHasALayer *
//	XCP-ng 444                  TestReplicasAreCompactedDuringMoves *, TestLayersAreCollectedOnlyWhenNothingNeedsThem
//	QEMU 3273                   TestHoldAWriteAcrossTheStartOfTrackingAndEachRound *
//	Propolis 232                TestABCAComparingEverythingAtEachHop
//	Firecracker 4545            TestAbortAtEveryStageThenMoveToTheSameSiteAndToAnother *
//	QEMU 6d3cb1f970             TestPagesGoThroughDataZerosAndDataWhileTheyAreSent
//	QEMU cdc3970f85             TestZerosReplaceAStandbysOldData
//	Firecracker 5696            TestFirstAndLastPagesOddSizesAndOffsetsPast4GiB *
//	Cloud Hypervisor 50f2fd369  TestPauseWithWritesInFlightAndCutThePowerJustAfterCutover *
//	Cloud Hypervisor 8470       TestSilentDropsAndOneWayCutsAtEachStage *, TestAFaultAtEveryStepOfACutover *
//	KubeVirt 2228               TestCancelInEveryStateTwiceAndRacingTheRelease *
//	Incus 4054                  TestAfterEachAbortNothingIsLeftButTheStandby *
//	Harvester tests 2006        TestACutOrAFullUplinkNeverCostsAHealthySourceItsDesktop *
//	KubeVirt 17593              package sim, whose network reorders, repeats and delays
package e2e
