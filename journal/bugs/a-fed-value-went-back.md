# A fed value went back to an older one

The check of the admitted bugs found it, in six cases. A fed sensor that had been answered as 90 was then answered as an older 10: with equal margins, with equal ages, after a stop on a slow link, after a stop on its server's own machine, and in `bracket sensor`. The last cure also blinded a sensor after a rolling restart.

## Cause

Two guesses stood in for proofs.

- Values with equal margins were taken to be padded alike, and so ordered by their stated ages. A value that was repeated after `resend` was taken for the newest, although a program may ignore `resend` and write a line twice.
- A check of the clock said yes or no. It said yes if an acknowledgement was no slower than the one before, so a stop could hide in any delay above the link's best. It also believed a server that had stood still with the station.

## Fix

One rule in `feed/value.go` orders two different values only if their dates prove it, or one sender wrote both and states `in_order`. Answers on demand now follow it too: the widened search found them going back in 22 of 150 seeds, since their missing margin was taken for zero.

The check gives a number. `clock.Unseen` bounds what a clock can have lost by the other clock's least reading before, and its greatest after. A value is dropped only if it is older by more than that. A server says once on each connection that it shares the station's machine, and is then no witness. A check that has passed is remembered.

A doubt now ends by itself once a repeat is surely newer than every value that differs. So a padded switch comes back one age after it changes, and a program can end a doubt about a late copy by repeating its newest value with its age.

Programs with padded ages need a way out:

- `in_order` counts at level 1. The fact waits in a label that no sensor list may have, since old and new servers must give the same digest. So the server that holds a station tells it the facts beside the list.
- `bracket sensor --in-order` states it for a device. The sensor link's datagrams are frozen and have no spare bit, so the inventory cannot.

This deleted the comparison of margins, the belief in a repeat, and the estimate of a usual round trip.

## What failed

- We first let a device doubt every dropped value until a newer one. That blinded the control of `quicker-datagram-reorders-values`, whose program ignores `resend`. The report of the doubt is answered by a band, which names it, so that is a round trip. The device now uses it, and is unknown for one period.
- We exempted from the check any value that came within 100 ms of the newest, by the station's clock. `PaddedAges` 92000382 showed that a stop fits in that. Only a value with no age is exempt.
- Forgetting the sender in a doubt left a program with `in_order` unknown for ever after a new connection. The equal margins had hidden that.

## Cost

- A program whose ages have no margin, and exceed the time between its values, is unknown until it gives `margin_ms` or states `in_order`. The changelog has the step.
- A late copy at a station on its server's machine leaves the sensor unknown until the program answers `resend`, or writes a newer value.
- In `PaddedAges`, whose programs pad half their lines, 44.9% of replies are answers. It was 45.4%.

## Tests

`TestEqualAgesAndMarginsOrderNothing` failed on most seeds before. `TestStopThatNoServerCanProveLeavesNoOlderValue` and `TestInOrderCountsAtLevel1AsSoonAsItIsStatedAndNoLongerOnceItIsNot` failed too.
At the causes are `TestValueThatIsNeitherDoubtedNorContestedIsTheNewest`, `TestUnseenBoundsEveryStopOnAnyLink`, `TestCheckThatHasPassedIsNotNeededAgain` and `TestDeviceGivesNoValuePastADroppedOneUnlessItsOrderIsStated`.

Five cases are in known/mended. There the station has a machine of its own, unless the case is about sharing one. Two of the originals drop a late copy beside their server, and so now prove nothing.

These tests were replaced, since they demanded the guesses:

| before | now |
| --- | --- |
| `TestAnswerToResendEndsADoubtAboutPadding` | `TestRepeatEndsADoubtOnlyIfItIsSurelyNewerThanItsRivals` |
| `TestClockCountsAsHavingRunOnlyIfAStopWouldHaveShown` | the two tests of `Unseen` |
| "a steady lag" and "a steady margin" were answered with no fact | They are doubts. The same lags with exact ages, or with the fact, must be answered. |
| The device's meter ignored `resend`. | It answers, and must be shown as often as before. |
| `TestKnownBugLostReadAfterAStallIsRepeatedLate` ran one seed, whose run changed. None of 3,000 others showed that bug. | It scripts the stall and the lost read, with a control. |

## What the check of the fix found

Two values were measured 40 ms apart, and the older came late and twice. It replaced the newer, which the released code had doubted. Our proofs allowed 100 ms everywhere, and the manual did not say so.
Now only a value whose own age is at most 100 ms has that leeway, and the manual does say so. Without it, a program that writes every 20 ms with an age of 30 ms would never be answered. `TestAgedValuesAreNotSwappedHoweverCloseTheyWereMeasured` failed in all four of its forms before.
A server that had once shared the station's machine also stayed no witness after it moved. `TestServerOnThisMachineIsNoWitnessUntilItReturnsOnAnother` failed before.
