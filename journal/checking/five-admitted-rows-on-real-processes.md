# Five admitted rows, on real processes

Each run had three servers, a station and a Modbus meter, on one busy machine.

| row | what was tried | what was seen |
| --- | --- | --- |
| W20, a hold that no scrape saw | Eight holds of 2.5 s that nobody looked at. All servers were killed 0 to 3 s after each. | Not reproduced: each was counted after the restart. A crash in the moment before the save, and monitoring that is away for ten minutes, were not tried. |
| W24, a rebuild | A restore on empty disks, with the load inside the margin. | Reproduced, and [fixed](../bugs/a-rebuild-ended-an-alarm-inside-its-margin.md). |
| W28, a shown hold is lost | All servers were killed inside the margin, with 0, 1, 2 and 3 disks that took no write. | It still held with up to two such disks. With three it was `unknown`, and never `no`. The cure would be to hide an alarm that cannot be saved, which is worse. |
| W36, an aged answer after a silence | A station was stopped 8 times on a whole site and 16 times on one of four partitions, under fresh queries and queries with an age of 2 s. | Reproduced on both, so division is not the cause. Aged answers went on for about 0.1 s after that server's first fresh refusal for silence, and at most 0.9 s. None came after the sensor counted as unreachable, and none had an instant older than 2.01 s. The known issues have this row. |
| W37, an uncounted hold | 44 holds of 6 s. Around the start of each, the leader, the asker or two servers were killed for up to 2.5 s. | Not reproduced: all were counted. |

## Files as people save them

A file of sensors, one of groups and one of points were each written again in 60 to 70 ways, such as with semicolons, titles or decimal commas. None was silently misread, and each refusal named its cause.
One variant, with accents stored apart from their letters, counts as an edit of that label.

## The fact `partial_messages` across an upgrade

On sites of level 1 and level 2, a meter whose topic had other messages between its values was answered in 0 of 30 queries without the fact, and in 30 of 30 with it.
The release before still opened the site and answered. It refuses to edit such a sensor until the word is removed.
