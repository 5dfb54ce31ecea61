# Sleepers in the lab, on real nodes

## The problem

The lab believes only desktops, and a sleeper says nothing. To the checker a sleep looked like a freeze of hours, and a move asleep like no move.

## Choices

| Matter | Chosen | Turned down |
|---|---|---|
| What is a sleep | A pause of a desktop that has had no connection for its `sleep_after`, whose next process was not there before it | The nodes' events, which would let a node call any freeze a sleep. An abandoned cutover of such an idle desktop still passes for one |
| The same state | The old process is retired, and gives its hashes as after a move | The save's root, which is the node's word |
| A sleeper's reboot | A violation, unless the fault came before that hash or while its user woke it | Any fault of its node, as for a desktop that runs |
| A trip home | The cluster's word that it is there, and the run's median waking | Waking it to see, which would add churn that the format does not have |
| A move asleep | An outcome of its own | `arrived` with a pause of zero, which would flatter the freezes |
| Idle churn | Each rate ends the last | Spreads as they were, which go by running time and would write the night's churn in the morning |

## Runs

The seeds 7301 to 7303 were chosen beforehand. The whole of month-day-lived.toml needs about 100 GB of disk and a machine of its own, and [was played later](real-lived-day.md). Its simulation has 98.6, 96.5 and 97.8%.
These two runs have a quarter of its people, desktops of half the size, and links of an eighth. Their data was on a real disk, and their 18 nodes shared four cores of a machine whose load was 100 to 550.

| Seed | On time, % | Simulated | Wakings compared | Median waking | Violations |
|---|---|---|---|---|---|
| 7301 | 54.9 | 94.4 | 201 | 93 ms | 10 waits for a disk, one of a user, and one that was the lab's own fault |
| 7302 | 44.7 | 93.4 | 179 | 132 ms | 25, and the machine's disk took up to 714 ms to sync |

No sleeper was rebooted, ran twice or woke changed. **The gap was not traced.** Most late trips were evenings, whose desktops had up to 19 MB left to send on a link of 0.8 MB/s. Starved nodes copy little ahead, and what 18 nodes and their users say to each other does not shrink with the link. No run without sleep was made beside them, so sleep's own part is not known.

The first run found [a bug that no unit test could](bugs/save-read-misaligned.md). The lab had two of its own: it waited for sleepers to run before it called a site repaired, and had them catch up after their last reading.
