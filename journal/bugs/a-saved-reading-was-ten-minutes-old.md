# A saved reading was ten minutes old

**Who found it.** The check of [the first fix](a-jump-during-a-restart-went-unseen.md), which left it as a known issue.

**How it showed.** A meter with a `max_rate` of 1 read 100 for 45 s. Every process was killed and started again within seconds, and the meter read 135. Its rate stayed trusted.

**The cause.** Readings were saved every ten minutes, and the time since the saving excused the jump.

**The wrong guess.** The first fix held that anything better needs a write for each reading, which a flash disk would not bear. But only a sync wears the disk, and a crash of the process needs none. And the file was JSON with each sensor's whole source, at about five times the bytes that it needs.

**The fix.** The file is now slots of 32 bytes with a checksum each, which are rewritten in place each second and synced every 10 s. Nothing is written while nothing is read. A saved reading is dated when a server lists its sensor, and not at the start, so a machine with no battery clock has had longer to learn the time.

**What it let me delete.** The schedule of doubling waits, and the tracking of first reads.

**What it costs.** A process with 1,000 such sensors syncs about 280 MB a day, against about 20 MB, and one with up to 128 syncs 35 MB. Listing the readings holds up the driver for 7 ms a second at 48,000 sensors, on a busy machine. A sensor that is first read after the others is safe from a power cut within 10 s, where it was 2 s.

**What is left.** After a power cut the reading can be 10 s old, on top of the time away. Syncing before each reading is shown would end that, with a sync each period and its wait in every reply. Taking the 10 s off the time away would end it too, but would break the rate of a sound sensor that moved quickly during a short cut.

**The tests.** `TestReadingsAreSavedWhileTheirProcessRuns`, `TestReadingsAreWrittenEachSecondAndSyncedInTen`, `TestReadingOfASilentSensorOutlastsOtherStartsAndADamagedSlot` and `TestKnownBugPowerCutLosesTheReadingsSinceTheLastSync`.
The case `jump-after-a-long-run-and-a-crash-is-seen` failed before. It has a sound meter too, whose rate stays trusted.
