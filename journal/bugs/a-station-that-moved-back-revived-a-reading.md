# A station that moved back revived a reading outside the limits

**Who found it.** The check of the record of requests.

**How it showed.** A station was moved while a meter was outside its limits, and the meter came back in range. When the station was moved back and the meter was silent, replies called it out of range again.

**The cause.** The first process kept its file of such readings, which has no dates, and told the old one as the latest.

**The fix.** A process forgets a station's readings when the station is taken from it. The servers have every reading that they have shown, and the next process never had the others. Broken rates are kept.

**What is left.** A process that is down from before the first move until after the second never hears of them, and nor does one that was only displaced. Its old reading can only widen a reply.

**The test.** `TestStationThatIsTakenAwayLeavesItsBrokenRatesButNoOldReading`.
