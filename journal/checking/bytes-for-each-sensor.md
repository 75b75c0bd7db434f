# Bytes for each sensor

A server kept 1,700 to 1,900 bytes for each sensor, and the target was 700. These are from heap profiles of a lone server with a million sensors under load.

| bytes for each sensor | before | after | how |
| --- | --- | --- | --- |
| state, probes and small columns | 580 | 436 | Offers went into a ring, since each matters for about a second. Timings and feeds have columns that exist only where they are used. A probe keeps the samples of the one before as short distances. |
| cells | 192 | 192 | |
| the links' codecs | 242 | 174 | They no longer grow by doubling. Among three servers, each has a third of this. |
| accounts | 184 | 72 | Price tables are kept only for the sensors that some sum has surveyed, at 96 bytes each. |
| claims | 96 | about 40 | They are kept only for the sensors that some count, min or max has. |
| the whole heap | 1,890 | 1,190 | This includes the inventory's own move to columns. |

`day` replayed to the same report, to the byte, before and after these changes. A sensor's state had one pointer, for feeds, which made the garbage collector read all of it. It now has none, and a test says so.

A site of real devices pays 48 bytes more, for timings.

## What is left

The target is missed. Each of the remaining large parts needs a change of meaning, and none was tried.

- A promise takes 80 bytes and a profile 52, in the layout of the messages between servers. Packed copies would have to be unpacked at every use.
- The cells keep eight samples of 24 bytes. Most of them only repeat the promise. Keeping the last two promises and the exceptions would save perhaps 120 bytes, but would put arithmetic on the path that every sum reads.
- 32-bit floats would halve the bounds, but verdicts need the very decimal that was read.
