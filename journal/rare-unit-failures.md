# Unit tests that fail once in hundreds of runs

## The problem

CI refused the merged core for one test of 10 ms, `TestAViewerBeyondTheMostWaitsForItsPictureAndMayType`. All the real clusters had passed, and so had an earlier whole run.
Our care had gone to the tests that judge time. `.ci/stress` repeats a new test 50 times, but this one had come back with a revert, and it failed 21 times in 6,000. Fifty runs would have shown it one time in six.

## The cause, and two wrong guesses

The test typed one key, served the viewer once, and required that the key had been taken.

| Guess | Failures in 6,000 |
|---|---|
| None | 21 |
| A new relay first looks whether the keyboard is empty, so wait for that | 30 |
| It also waits for the keyboard's lights | Still some. That wait is only for keys with a symbol, and this one has none |
| Its line admits nobody before the second round. If the server answers at once, opening takes one | 0 in 32,000 |

The product was right. Each guess looked sufficient by reading, and 50 runs would have passed both.

## Looking for others

A count suits no suite whose tests take from a microsecond to a minute. So `.ci/repeat` gives each test a time, and three numbers of threads.

| Run, at a load of 60 to 180 | Tests | Found |
|---|---|---|
| 5 s each, up to 3,000 times | 1,879 | That test, and `TestListenChecksTheRoster`, once in 1,132 |
| 6 s each, with the race detector | 1,879 | Nothing |

The second asked the kernel for any TCP port of 127.0.0.1, and then for the same UDP port, which another package's test held. It now has an address of its own, as its neighbours had.
These two runs used a script with the same method, and left out the simulations and the real clusters. A test that takes seconds is run only once or twice, so this says little about those.

## What else it cost

Three finished features were waiting on branches: sleep, the page and the one queue. The machine was replaced, only main came with it, and all three had to be built again.
Work that is not ready for main now goes into `experiments/` as a patch.

## A second search, with sleep and the page

Two whole runs of CI had passed every test. The same search then found three more among 1,953 tests, each once in 700 to 1,000 runs. Two had passed the first search.

| Test | Cause | Fix |
|---|---|---|
| `TestAMoveInsideTheSiteKeepsTheBaseForDiffs` | The product's. A fetch in the background waited for its turn while a move fetched the same copy, and then fetched again. That could replace the base for diffs with a newer copy, which costs bytes and no data | It looks again once it has its turn. It failed 13 of 144,000 runs before, and none after |
| `TestASleepersDay` | The lab's. A person's request could be answered before they counted as seated, and was then scored as a trip home | They are seated first. It failed 6 of 8,000 runs before, and none after |
| `TestALayerThatNoImageHasUsedIsCollectedWhileASiteIsSilent` | Two tests drew the same loopback address | One process numbers its sites in turn |
