# Recoding gzip

With [the patched image published](published-layers.md), 32 of a patch day's remaining 35 MB were one file: the initrd, which each machine builds and compresses itself.
The desktop's and the operator's inflate to 131 MB that differ in 672 bytes. Yet `zstd --patch-from` took the 36.4 MB file only to 34.1.
One token more or less moves every later block's boundary, which changes that block's Huffman code, and shifts its bits besides.

| Option | Why not, or what it gave |
|---|---|
| Tell operators to use zstd or reproducible initrds | It works: with zstd the model's disk cost 3.0 MB. But it is the guest's setting, and not ours |
| Inflate, take a delta, and compress again | The receiver must imitate the guest's compressor bit for bit, and needs the whole file, which a block device does not show. Not built |
| Match at all eight bit offsets | It fails wherever the code has changed. Not built |
| **Match the tokens** | 35.3 MB became 3.3 in batches of 1,024 pages, and 4.1 in batches of 128 |

The LZ77 tokens of two such streams agree again soon after each difference. A block's header holds its code, so its tokens can be read with no window and no start of the file.
A recipe says: take so many tokens from that block of the layer, and write them in the code of this block, whose header is sent as plain bytes. A token keeps its raw symbols and extra bits, so that is exact for any compressor.
The sender zeroes the bytes that a recipe makes, and encodes the page as usual. So the format gained one trailing list, and the batch's digest guards the result.

It keeps no state between batches. It finds a header by trying every bit, since a valid one has three complete codes, and loses what lies before the first header of each part.
That search would be wasted on photos and on the stand-in's noise. So it gives up after 24 pages, and is skipped unless some layer's sketch has seen DEFLATE.

It cost the sender 1.6 core-seconds for 32 MB, which hold 100 Mbit/s for 2.7 s, and the receiver must parse and write the same tokens. That is why it stops on faster links.
With nothing published it also finds a quarter of the new initrd in the old one: 185 MB became 176.

Blocks that are stored or use the fixed code are left to splices. Only layers are sources: an earlier measurement put the gain on re-saved zip files at 0.65 MB a day.
