# Bug 57: a station that was emptied and filled again was never heard

**Found by** the check of the suspects.

**How it showed.** Two quick patches moved a station's meters away, and a third moved them back. The station stayed `unreachable`.

**Cause.** It took a new incarnation, and was unlisted before its snapshot was applied. The servers later gave it the same number, which it ignored, and an unlisted station never spoke again.

**Fix.** A station that is not welcome and gets a number that it has used says hello at once, which tells the servers its last. An unlisted one asks again every 10 s, so no lost order can silence it.

**Test.** `TestUnlistedStationAsksAgainAboveItsLastIncarnation`.

**Cost.** One hello in 10 s from a station that the inventory does not name.

**Not done.** The report suggested that servers remember the number. They cannot when the snapshot was never sent, or after a restore.
