# A DNP3 float lost its fraction

**Found by** the check of reports and files, and again by the check of the later fixes.

**How it showed.** An outstation held 0.97, its source had no `type`, and the answer was exactly 0.

**Cause.** Such an analog was asked for as an integer, and an outstation then drops the fraction without a word. The first fix refused files whose labels spoke of floats, but no list of words covers them all.

**Options.**

| option | why not |
| --- | --- |
| Demand `type`, as a fact is demanded | Every sound source would be unknown until it was edited, and a trial would still be wrong. |
| Ask for the float | Many outstations have none. Others scale only their integers, as Schneider's manual of the SCADAPack describes, so a sound `scale=0.1` would turn wrong. |
| Ask for variation 0, the outstation's choice | It has the second fault too, and a float whose default is an integer would still be cut short. |
| Ask for both in one request | We could not show that every outstation gives one point twice. |
| Compare once, at the start | A scaled integer agrees with its float at 0, which is where many loads start. |
| Widen every such reading by a count | Sound integers could no longer be answered exactly. |

**Fix.** fractions.go asks for floats, and uses one only between two that have agreed with the integer on this connection. A straight line that is within a count at both ends is within a count between them, so no scaling can hide there.
Any other float is compared: the integer is read, and then the float again if they differ. An outstation that refuses floats twice, or whose integer is a hundred times further from the two floats than they are from each other, is read as integers, as before. So is a float from 2²³ on, which has fewer digits.

**Cost.** A read that sets a new high or low takes two or three requests, so a total that only rises always does. Otherwise it is one request of the same size. A float with a fraction that moves by whole counts between requests is unknown until a comparison succeeds. `type` ends both costs.

**Wrong guess.** The second request of a turn at first kept the short wait that is meant for a dead outstation, which blinded a slow one. `TestLongReplyBesideAQuickOneIsAwaited` caught that.

A later check found [three faults in this fix](comparing-dnp3-floats-went-wrong-in-three-ways.md).

**Left.** Later fixes took in [a jump away and back](one-jump-misled-a-dnp3-comparison.md), and [floats for only some points](a-dnp3-comparison-took-too-little-for-proof.md). An outstation that ignores a request for floats, against the standard, needs `type=int32`.

**Tests.** `TestAnalogWithNoTypeIsReadRightlyFromEveryKindOfOutstation` crosses eight kinds of outstation with steps, a ramp and noise. The others in fractions_test.go count requests, and cover large integers and new settings. On real processes, known/mended/dnp3-float-with-no-type.case gave 0 for 0.97 before the fix, and now holds.
