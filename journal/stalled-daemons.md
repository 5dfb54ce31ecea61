# The real clusters, with daemons that stand still now and then

CI failed `TestASiteThatIsShortOfDiskRefusesBeforeItRunsOut` while its host withheld cores. The tests of real clusters were then run under emulated stalls, which found [one bug](bugs/second-copy-put-off.md) and two wrong tests.
