# Starting when the user leaves

All figures are simulated, with month-lived.toml and seed 9102, unless they say otherwise. [lived-month](lived-month.md#what-each-change-gains) has each change by itself.

## The problem

A journey gives the link 15 to 45 minutes, and the policy used few of them. A desktop waited for 20 idle minutes, and then for its standby to be fresh, which on a full link it never was. So 5,869 of 9,300 evenings began with a request, of 126 MB on average.
Breaks also filled the record. With three uses a day, 48 reached back two weeks, and not five.

## What was chosen

**Leaving is told from a break by Bayes' rule.** At a disconnection, the odds are the hazard of leaving at that time of day against one break in four hours. The hazard comes from the times at which this user has left this site, the sheet, and one wide guess.
The odds grow with the silence, as the breaks that would have ended drop out. At 60% the desktop goes: after a minute near the usual time, and after hours at noon. The wait has a closed form, so it needs no polling.

**It goes as a move, whatever it lacks.** Its deadline is a usual journey later than a request's. It ranks after every move that was asked for and before copies, and the test that gives up a large move for several cheaper ones applies to it too.

**The record learns the disconnection, and not the request.** Once desktops get home first, nobody asks. A user whose desktop has followed them counts as gone from the end of their use. Uses are joined over 90 minutes.

## What I got wrong

- **I had a sleeper send its hot pages,** since they no longer change. But two thirds of breaks outlast `sleep_after`, so that sent about 9 GB a day that were written again after lunch. It makes 24 evenings late, for 13. Giving sleepers' copies a lower cost as well lost rotas.toml four points.
- **Late trips stayed on the record for ever.** A desktop's weight comes from its last eight trips, and one that it spares its user is no trip. So soon everybody's were late, and nobody was favoured. They are now counted among the user's trips. On rotas.toml with a narrow way out, that took the share from 97.2% to 98.2%, and the unluckiest regular from 58% to 83%.
- The ledger called each morning's request a wrong guess, since the desktop still awaited its user at home. It now does so only within 90 minutes of its coming.
- A desktop with one trip took its origin for home, so one that had moved house would have been sent back each night. That now holds only during the first visit.
- Breaks first had an exponential tail, which sent desktops home three hours into a long lunch. The tail is now 1/(1+x)².

A property test also found that a desktop could go to and fro all day, and did so before this work too, in about one history in 5,000. Two departures lay exactly half a day apart, and rounding put one on either day by turns.

## What changed nothing

| Option | Late evenings |
|---|---|
| As chosen, in that build | 14 |
| Go at 80%, and not 60 | 13 |
| Never give a move home up for copies | 15 |

So the deadline is one constant, and I did not learn each user's journey. Nodes would seldom see one, since a desktop that gets home first hears no request.
I also left out the hours worked as evidence. The generator shifts both ends of a day by one draw, so they would foretell the leaving exactly.

## On real nodes

`experiments/calendars/afternoon.toml` has 16 users with four breaks each, at 120 times true speed. It ran once, with seed 1, on a machine with a load of 180, and broke no promise.
Real nodes made the simulator's 18 moves home and no others, all but one within two true minutes of its time. The same two users came back to find their desktop gone, and waited 32 true seconds at most, which is a quarter of a real one. No link was full, so this says nothing of the order of moves.
