# An upgrade dropped the saved readings

**Who found it.** The tester of the fix for [a saved reading that was ten minutes old](a-saved-reading-was-ten-minutes-old.md).

**How it showed.** A meter with a `max_rate` of 1 read 100. The site was stopped, the field process was upgraded from a build that saved its readings as JSON, and the meter read 500. Its rate stayed trusted. With the same build on both sides, either one, the rate was marked as broken.

**The cause.** The new file of slots has another name, and nothing read the old one.

**The fix.** A start reads both, and takes each sensor's later reading. The JSON file is left as it is, and counts for 30 days like any other.

**What is left.** A build that is gone back to cannot read the slots. The last release saves no readings at all.

**The test.** `TestReadingsThatAnEarlierBuildSavedAreRecalled` failed before, and the run above now finds the jump.
