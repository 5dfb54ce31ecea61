# NBD: what a request costs, and what happens when a connection breaks

## Who runs a request

Requests must run concurrently, because each write waits for another node. A desktop with one request in flight
feels every goroutine wake-up on that request's path, so I built two dispatchers:

- **Read, then run.** The goroutine that read a request starts a successor to read the next, and runs the request itself.
- **Hand over.** One goroutine reads for ever, and starts a goroutine for each request.

`go test -tags external -bench Fio ./internal/nbd` runs fio's nbd engine on a unix socket, against a 4 MiB file in the
page cache. These are requests a second, as the median and range of three 2 s runs. The machine was a 32-core Xeon VM
that was busy with other builds, so the ranges are wide.

| Load | Read, then run | Hand over | qemu-nbd |
|---|---|---|---|
| 4 KiB read, depth 1 | 7,232 (5,303 to 7,671) | 5,905 (4,786 to 6,368) | 3,908 (3,648 to 3,933) |
| 4 KiB write, depth 1 | 7,580 (6,346 to 8,608) | 4,205 (2,841 to 6,315) | 4,082 (3,714 to 6,531) |
| 4 KiB read, depth 32 | 94,925 (73,796 to 113,969) | 71,103 (31,224 to 81,448) | 18,910 (15,414 to 21,629) |
| 4 KiB write, depth 32 | 43,377 (35,919 to 50,468) | 69,779 (65,818 to 71,893) | 20,264 (19,153 to 21,639) |
| 1 MiB read, depth 4 | 1,312 (1,258 to 1,421) | 1,312 (733 to 1,533) | 977 (905 to 1,090) |
| 1 MiB write, depth 4 | 1,026 (1,003 to 1,084) | 809 (729 to 1,384) | 710 (587 to 822) |

I expected the first to win everywhere. It lost on deep small writes, and with our own client in the same process
(`BenchmarkRead`) it was no faster: 40 µs against 39 µs for 4 KiB, and 1.04 ms against 0.75 ms for 1 MiB. I kept it for
fio's depth-1 figures. The evidence is thin, and is worth taking again on a quiet machine with the real disk behind it.

My first comparison put qemu-nbd on its `null-co` driver, and ours on memory. There qemu-nbd reached 109,000 small reads
a second against our 89,000, and 9,362 reads of 1 MiB against 1,234. The second figure is too high for data crossing that
socket: I take it that the zeros went as holes in structured replies. Both now serve a file of ones. The first run still
shows that much of qemu-nbd's cost in the table is in its file driver, and not in its NBD code.

## Breaking and repeating

These were settled by reasoning, and are checked by tests that cut connections at random bytes.

- A cancelled request closes the client's connection. Nothing else can stop a socket read into the caller's buffer,
  short of a copy on every read. The other requests are repeated, as after any break.
- The client dials only when a request needs it. A newer stream to a disk ends the older one, so two clients that
  dialled eagerly would take the disk from each other for ever.
- Once a connection is failing, the server answers nothing. Otherwise a request that was only cancelled would reach the
  client as EIO, and would not be repeated.
- A refused export is tried again, like a failed dial, since a restarted daemon may listen before it has adopted a guest.

## What `disk serve` supports

These passages were taken from the manual for release 6.

`disk serve` connects to the desktop's host if the client file lists that node. After a move its requests pass through the old host, until it is run again.

The server has read, write, flush, FUA, trim and write zeroes, at any alignment and up to 32 MiB of data a request.
Every write is durable when it is answered, and a trimmed range reads as zeros. A client that asks for structured replies gets long runs of zeros as holes.
There is no block status, so copying tools still ask for every block. `desktop export` skips them. The time that an export or a trim takes depends on the amount of data, and not on the disk's size.

Write zeroes accepts the `NO_HOLE` flag, but reserves no space, because replicas append and compress each write. So a write to a preallocated range can still [wait for a full disk](../docs/sick-nodes.md#a-full-disk).
