# A part of a unit hid behind a host name

**Who found it.** The check of [the fix for split units](the-parts-of-a-unit-did-not-exclude-each-other.md), on real processes.

**How it showed.** One edit gave half of each unit's registers to another process, and wrote `localhost` for `127.0.0.1`. Both processes polled the serial servers, and registers got each other's values.

**The cause.** The ledger knew that the sensors had been on one unit, but the parts excluded each other only at one spelling of the address. Any other spelling was taken for a rewiring.

**The fix.** Parts with the same port and unit number now exclude each other, unless their hosts are different IP addresses of one family. A host name can stand for anything, and only a field machine knows for what.
A part that is spelled anew while it stays at its station is noted too, since it may move later. One place still reads both spellings, because the lock of a line goes by what a name resolves to.

**What I decided against.**

- Stations could report what their names resolve to. But two machines can resolve one name differently, a name can change later, and that needs a new message.
- Any new address at all could wait, until an operator states that it is another device. That needs a new command or fact. And the ledger never forgets who left a unit, so each row that was ever copied with a wrong address and then corrected would blind a sound unit at its next restart.

**What it costs.** Meters that really move to another device and another process wait, if either device goes by a host name and both have the same port and unit number. The command and the refusals say to list both by IP address, which is safe whether or not they are one.
Two substations that were falsely joined now need new ids as well as a host name. A host name alone was the same edit as this bug.

**What the check of this fix found.** One row was pointed from one meter to a free input of another, which a second process had long been reading. That joined the two meters, and the next restart blinded a whole one.
I had seen this and thought it rare, but nearly every meter has port 502 and unit 1. A station that was already polling the address beside the old unit shows it to be another, so such a sensor now leaves its old unit.
The tests are `TestSensorThatIsRewiredToAMeterInUseHoldsUpNeither` and the case `rewired-load-blinds-another-meter`.

**What is left.** A gateway may have two IP addresses, or be reached through a forwarded port. Take two sites with the same edit, from 10.0.0.1 to 192.168.0.1. In one the meters were wired to another gateway, and in the other that is the first gateway's second card.
The servers have the same bytes in both, and so does each station until a reply crosses. Only refusing every real rewiring would be safe. That is the known issue of one meter under two IP addresses, and `TestKnownBugPartOfAUnitWithTwoIPAddressesHasTwoMasters` shows it.

**A second reader does not agree** that no fix is possible. The two sites do have the same bytes, but a safe reply is affordable. It need not refuse every rewiring.
Only sensors that keep their ids, leave some of their unit behind, and go to another process at a new address would wait, and only until an operator states that it is another device. Those under a host name wait already.
So `mayBe` would hold for any two addresses of sensors that have been on one unit, and that statement would call `Ledger.forget`, which also frees a row that was copied wrongly.
It needs a new option and a new field in a change. Nobody has tried it, so this is a bug with a fix still to be made.

**The tests.** `TestPartOfAUnitWaitsUnderANewSpelling` has seven orders of edits and four pairs of addresses. `TestUnitNeverHasTwoMastersHoweverItsPartsAreSpelled` is the search, and the case is `split-under-a-new-spelling-has-two-masters`.
For sound equipment there are `TestPartThatIsWiredToAnotherDeviceIsRead` and `TestOnePlaceReadsAUnitUnderTwoSpellings`. Two older tests stood for a rewiring with a second host name, and now use a second port.
