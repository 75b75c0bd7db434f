# A fed sensor's newer value was dropped

The check of the feed and the sensor link found it. A program repeated 60, and then wrote a change to 110 with 2 s added to its age, as the manual told it to. Replies went on saying 60.
The same happened when an age spanned a stop of the machine's clock. In `bracket sensor`, a corrected clock let an older value win, and a line that had waited through a pause was thrown away.

## Cause

An age is only an upper bound, but the station ordered values as if it were exact. `bracket sensor` also had a second rule, which dropped lines before they were ordered.

## Fix

A date is now a span. `margin_ms` says how much too high an age may be, and without it the whole age may be. One rule in `feed/value.go` orders every value:

- One that is surely older is dropped. If the clock is then proven to have stood still, that becomes a doubt.
- One whose arrival and both ends of whose date are later replaces the last.
- Anything else is a doubt. There is no sample, and the program gets one `resend`.

An answer on demand with no `margin_ms` is still dropped by its stated age, since its sensor's rate bounds the answer before it.

## Tests

`TestValueIsDroppedOnlyIfItIsSurelyOlder` and `TestDeviceDoubtsWhatItsClockCannotOrder` are at the cause. The search `TestPaddedAgesDropNoNewerValue` failed most of its first 40 seeds on the old code.

## Cost

A program that writes out of order, and gives no `margin_ms`, leaves its sensor silent until its next value. The simulated programs answer `resend`, and their share of answers went from 46.0% to 46.4%.

## What failed, and what remains

The first version let either of two programs' lines win when both had waited through a pause (seed 31). The order in which they are read shows nothing.

We did not doubt every pair of dates that overlap. A program that writes five values a second, each a second old, would never be answered.
So one wrong answer remains: a program pads some ages and not others, gives no `margin_ms`, and writes an older value after a padded one. Its bytes are those of a program that writes in order.

The new `resend` lines changed the runs of two default seeds, which now meet the known issue in which a restart just after a stop breaks a sound rate. They are listed as expected failures.

## A second look at what remains

Nothing was changed for these three. Each has two runs with the same bytes, when no `margin_ms` is given.

**`older-value-replaces-a-padded-one`.** A program writes 90 with an age of 3 s, and at once 10 with an age of 1 s. If the ages are exact, 10 is the newer. If the first is padding, 90 is.
A doubt is the only safe reply, and an answer to `resend` from a cache does not end it. Doubting only where an age falls would blind every program whose lag varies, and would still miss two equal ages of which one is padding.

**`second-program-blinds-a-fed-sensor`.** One program writes 2, and another then writes 1 with an age of 650 ms. That is a late copy, or a return to 1 with a padded age.
We thought of dropping a line whose number and date match a value that has been replaced. A switch has only two numbers, so a padded change would often match, and a refusal would become a wrong answer.

**Ages in whole seconds.** These can date a newer value before the last, which is just what a program that writes out of order sends. The manual wrongly said that a lone program which writes in order is never doubted.

## The second reader's verdicts

**`older-value-replaces-a-padded-one`: rejected.** A doubt is not the only safe reply. An interval that holds every value which may be the newest is true in both runs, and is only as wide as the sensor's move within one age.
Nor was it measured that doubting a fall in age blinds anyone. The rule was meant to be that a missing `margin_ms` is the whole age, but the station still orders such values by their stated ages.
Two things are left to try. One is that interval. The other is a doubt and a `resend` when a changed value's age falls so far that it may be from before the last line was written, which would cure the case.

**`second-program-blinds-a-fed-sensor` and ages in whole seconds: agreed** that no exact answer is safe. The same interval would still be better than the limits.

## The doubt, measured

We tried a doubt whenever an age falls so far that the value may be from before the last line. These are the shares of time for which programs that write in order, with true ages, were then unknown.

| program | any fall | a fall from an age that came twice, within 100 ms | the same, within 10 ms |
| --- | --- | --- | --- |
| batches of five values | 99.8% | 0 | 0 |
| a cache that is polled five times a value | 80% | 0 | 0 |
| a value a second, 2 to 3 s late | 55% | 17% | 2.1% |
| the same, 2 to 2.3 s late | 33% | 18% | 2.5% |

Padding is nearly always a constant, while a lag varies. So the station now doubts a fall from an age that two values in a row have had, to within 5 ms. A value from after the second of them ends the doubt.
That cures `older-value-replaces-a-padded-one`. `TestValueWhoseAgeFallsDoesNotReplaceOneThatMayBePadded` failed before, and `TestLaggingProgramsAreSeldomDoubted` bounds the cost.

**It does not close the kind.** One padded line and then an older value have the same bytes as a batch of two, and so does padding on top of a lag that varies. The case is `older-value-replaces-one-padded-once`.

**The interval was not built.** It would be wide for the shares in the first column, and for all the time of a steady lag. So those programs would lose their exact answers for good. The link also has no form for a sample that is an interval.
`second-program-blinds-a-fed-sensor` stays for the same reason.

**A regression.** A tester found that true ages of 2 s, 2 s and 1 s left a sensor unknown until its next value, although the program answered `resend`. Those are the bytes of the case, up to that answer.
So a program that repeats the doubted value when it is asked again now ends this kind of doubt. `TestAnswerToResendEndsADoubtAboutPadding` failed before.
One that repeats an older value then is believed, as it was before this rule. One that ignores `resend` is still unknown until its next value.

## Two more attempts at a value that is padded once

**The interval.** We built the set of values that may be the newest, and gave it the sound programs of `TestLaggingProgramsAreSeldomDoubted`. These are the shares of time for which it held several, so that no exact answer could be given.

| program | every such value | only those whose age was greater |
| --- | --- | --- |
| a steady lag | 100% | 0 |
| batches | 96 to 100% | 96 to 100% |
| a polled cache | 99% | 80% |
| a value a second, 2 to 3 s late | 100% | 67% |
| the same, 2 to 2.3 s late | 100% | 37% |

Those programs follow the released manual, and would lose their exact answers for good. So we did not go on to give the link a form for it.

**A doubt at a key's first fall in age.** That made the case hold three times in three. But it cures only the first such line since the station started, and a sound batch of two has the same bytes, so it is doubted too. It was left out.

## An idle station learns of a stop too late

`PaddedAges` 92000382 showed a real wrong answer. The test is right. One value was measured at 482 ms, the clock stood still for 194 ms, and a second was measured at 734 ms with a padded age.
By the station's clock they were 60 ms apart, so the second was dropped. That becomes a doubt once the stop is proven, but only a server's message proves it, and none came until a query at 2.17 s.

No reply in that seed used the older value. A scripted run does: the first query proves the stop, but is answered from the sample that was already taken. Its age is true, but a new value must show within a period and 100 ms.
Padding is not needed. An exact age that spans a stop of 3 s does the same. The station pings after 3 s of quiet, so while its link is up the window is about 3 s and a period. Queries 0.5 s and 1.5 s after the stop got the older value, and those after 5 s or 20 s were refused.

With `in_order`, both give the newer value. With `sampled_after`, the query is refused.

Two small changes were considered, and not built. Doubting a padded value that ends within 100 ms of the last would pass the seed, but leave the exact age. A ping at each dropped value would shorten the window to a round trip, but not while the link is down.
A cure must withhold the samples after a dropped value until a server has vouched for the clock, or void them once a stop is proven.

### The cure

We withhold them. A turn that would have had to show a dropped value waits until a server has acknowledged a frame that left after it came. The station sends an empty one if none will do, so the link needs nothing new.
Voiding would have needed the servers to know which samples were contested. A ping would not do either, since its answer does not say which ping it is for.

- A value that is dropped during the wait does not prolong it, or a stream of late copies would blind the sensor.
- The server must have known the clock since the kept value was measured. Otherwise, as after a change of server, the drop is a doubt and the program gets `resend`.
- An acknowledgement that proves no stop is not enough. After five idle minutes, the allowance for drift hides one of 200 ms. So a message that is over 100 ms quicker than any before also makes the drop a doubt.
- An acknowledgement that is over 100 ms slower than usual can hide a stop too, so the station asks again.

`TestIdleStationAnswersNoOlderValueAfterAStop` gave the older value in four of its forms before. The seed is now in every run. MQTT uses the same sampler, but orders its values itself, so none is dropped there.

Seven searches of programs that write late and out of order each had 300 new seeds, and none failed before or after.

| | before | after |
| --- | --- | --- |
| replies that were answers | 45.3% | 45.3% |
| the same in `PaddedAges`, which lost most | 46.0% | 45.4% |
| messages to the server | 898,201 | 902,914 |
| frames | 414,703 | 419,347 |

Their link has a round trip of 12 ms. By the rule, one that is longer than a period and 100 ms leaves no sample while late copies keep coming. That was not measured.

### What remains

A server on the station's own machine stands still with it, and acknowledges before it can know of the stop. So the wrong answer should remain there, though no test shows it. That server would have to ask its own witness first.
A stop of under 100 ms is within the tolerance of the order. A longer one can hide in two slow round trips in a row.
