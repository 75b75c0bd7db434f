# The image ignored its time zone

**Found by** the check of reports and files.

**How it showed.** With `TZ=America/New_York`, a summary ended five hours before the time that was given.

**Cause.** The image has no zone files, and Go then takes UTC without a word.

**Fix.** The program carries the zones, for a machine that has none. That adds about 400 KB.

**Test.** `TestProgramCarriesItsTimeZones`. Running in an empty root would need privileges, so it looks only for the import.
