# The day simulator

## The problem

Choosing a policy takes thousands of days, and a real one takes 13 minutes on a machine of its own. A true-size day cannot be run at all.
The simulator is worth something only if it first reproduces what the released policy measured, without being fitted to those figures.

## The design

It calls `internal/policy` on a virtual clock (`pure-core.md`). What had to be chosen was the model of a desktop.

- Single pages would be exact, but a true-size site has a billion.
- One count of dirty bytes is what a fluid model has. It cannot tell a page that is rewritten all day from one that is written once, which is the decision that copying ahead makes.
- So a desktop is a dozen pools of pages that change alike, at random, and saturate. A page's price is what the real codec was measured to make of it: 1,034 bytes for text, and 68 for a touch of 64.

## Does it agree?

These are the released policy in the simulator, at c5e881e, beside 5ede9da on real processes.

| Scenario | Simulated | Measured |
|---|---|---|
| day.toml | 95.4 | 95.0 |
| day-crowded.toml | 58.4 | 59.3 |
| day-churned.toml | 35.5 | 39.3 |
| whole-rush.toml | 97.6 | 97.3 |
| day-lifelike.toml | 49.3 | 45.0 |

The day files are means of seeds 1 to 10, and whole-rush of seeds 1 to 3. On seeds 1 to 3 alone, day-churned is 34.0, which is 5.3 points off. Past the cliff, one seed differs from the next by more than that.
One more real run of it, seed 1 on eight cores, had 24.4%.

The first try gave 51.5 and 30.2. I looked for the error in the model, and it was in the product: my refactoring had dropped two rules.

## Where it misled me

It has no cores. The new policy's first real day-crowded had 70% where the simulator said 93%, because the machine's cores were full (`busy-cores.md`).
It had no layers either, so it could not show that a move waiting for a layer starved the fetch of that layer. A real first visit did (0d59eaa).

## Speed

A day of whole-rush.toml takes 2 to 6 s. A week of 12,000 desktops at 40 sites took 3 min 52 s on a busy machine.
