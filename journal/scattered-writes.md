# Scattered writes, over days

## The problem

An hourly account of month.toml showed the office's way in a third idle on Sunday morning, while its standbys lacked 700 GB.

A page waits if it is likely to change again before its desktop leaves. That was tuned on stays of twelve hours. But small writes are scattered over all memory, and reach each page of an office desktop about every ten hours.
After two days every page had changed several times, so nearly all looked too hot to send. Yet such a write spoils 64 bytes of what was sent, and not the page.

## Options

Figures are simulated, as in [moving-ahead](moving-ahead.md). The day files have seeds 101 to 106.

| On time, % | month.toml | With moving ahead off | day-lifelike.toml | day-crowded.toml |
|---|---|---|---|---|
| Before | 97.2 | 87.2 | 95.9 | 94.0 |
| Heat foretells at most four hours | 97.6 | 88.3 | | |
| A page that went whole is let off 1.5 repeats too | 98.0 | 90.9 | **95.4** | 93.9 |
| Every page is let off 3 | 98.2 | 91.7 | **94.4** | 93.7 |
| A page is let off what is usual in its volume | 98.4 | 92.2 | 95.9 | 93.9 |

The last row's build had two other small changes. Taken out of a later one by itself, the rule is worth 1.1 points, and 5.2 with moving ahead off. `experiments/variants/ahead-options.patch` has the others.

A fixed allowance sends pages that really recur again and again, which is what real guests have. So `Heat` samples 120 pages of the volume, leaves out the hottest fifth, and takes the mean of the rest, *m*.
A page is let off *m* + 2.5 √*m* repeats, and six at most. Where under a fifth of a volume has changed that is nothing, so a guest that keeps to a working set is treated as before. I did not replay the recorded desktop.

The simulator has no single pages, and uses a line that I fitted to *m* by hand. A test with single pages finds over 95% of the scattered ones in the first tier, and every recurring one held back.

## A wrong guess

[who-is-coming](who-is-coming.md) concluded from an oracle that the link was simply too small without moving ahead, at 88.7%. The oracle had this flaw too.
