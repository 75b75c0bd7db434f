# A gap in the record, and breaches on a full disk

**The gap.** Only a station can show that every disk was put back to a snapshot. Its witness was compared with the epochs that the latest start had skipped, so one more restart hid the gap. Each orderly stop is now stored in `replies/stops`, with the epochs that the next ready start skipped. A start that never becomes ready shares the range of the next one that does. Beyond 256 stops the oldest are joined, which can only admit too much. `snapshot-hides-a-gap` fails on d92c87f0, and holds now.

**The names.** A disk with no free block takes a few dozen new names, and each unlogged breach needed one.

| option | why not, or why |
| --- | --- |
| Overwrite one preallocated file with the whole ledger. | A torn write loses every breach, unless there are two copies. d92c87f0 could not read it after going back. |
| Slots in such a file, in place of names. | The same problem with going back. A full disk that copies on write refuses overwrites too. |
| Names first, and then slots of 256 bytes that hold the same text. | Chosen. One parser reads both, and a slot lies within a sector. |

The file has two slots for each sensor, up to 131,072, and grows with the site. It is filled with zeros, since `fallocate` is not portable. If it cannot grow, it is cut back, because the log needs the last blocks more.

Neither file waits for level 2. d92c87f0 ignores both, and then knows all that it would have known without them.
