# Sound DNP3 outstations were not read

The check of the connectors found six habits that blinded an outstation. The driver had been written together with its mock, which had none of them.

| habit | cause | fix | test |
| --- | --- | --- | --- |
| It closes idle connections. | The guard against a second master learnt the limit, but only IEC 104 used it. | Ask for the link's status at half the limit. | `TestOutstationThatClosesIdleConnectionsIsSentTestFrames` |
| It replies without flags, packed, or in its own width. | Only the five forms that can be asked for were parsed. | Take each form that keeps the value. An integer never stands for a float. | `TestPointIsReadInAnyVariationThatKeepsItsValue` |
| Its reply takes over 1 s, beside a quick neighbour. | The short wait is for dead parts, and ended the connection before the reply was whole. | A read that follows an answered marker gets the whole wait. | `TestLongReplyBesideAQuickOneIsAwaited` |
| It sends a keep-alive before it has been read. | Only associations that had been sent something were answered. | Answer each that has a prepared request. | `TestOutstationThatHasNotBeenReadGetsItsLinkStatus` |
| It refuses a whole range for one missing point. | The request was never divided. | Halve it, leave the missing points out, and try them apart. | `TestMissingPointsBlindNoNeighbourAndComeBack` |
| Its line adds a byte. | Any byte that began no frame ended the connection. | Look for the next sound frame. | `TestNoiseBetweenFramesIsPassedOver` |

Each test failed on the old driver. The six cases hold, and are in known/mended.

## Options that lost

- **Hanging up before the idle limit** needs no frame. But a SCADA that always takes its connection back after the same time looks like such a limit. The station would then push it off at each read, and never notice.
- **Sharing Modbus's halving.** That divides blocks of registers by exception codes, and shares its rests with markers. A DNP3 read is a list of ranges, with no such codes.

## Cost

The idle limit is learnt from two closings, so one read is still lost to a pause of 5 s. A search takes at most 40 reads in a turn, most of them with a marker. A point that was left out comes back within 5 s, or at worst 5 s for each other that is still missing.
An outstation that answers its marker and then dies holds its line for the whole wait, once.

## What the check of the fix found

We had spared the search an outstation that gave part of a range, taking it to give all that it had. One that stops at its first missing point does not. Any two refused points are now asked for again.
And points came back one in 5 s beside one that stayed missing. Once any returns, all are now sought anew. Both have tests that failed before.

## What is left

An outstation whose marker itself takes over 1 s, beside a quick neighbour, is read only if its gateway hands the late reply to the next connection. This was only read in the code.
