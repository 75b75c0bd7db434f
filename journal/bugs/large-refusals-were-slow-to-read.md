# Large refusals were slow to read

**Found by** [the checks under pressure](../checking/the-checks-under-pressure-after-the-work-on-speed.md#late-replies-when-two-servers-of-five-are-lost).

**How it showed.** When two of five servers died, the Go client was late with about 3 replies in 1,000. Decoding took 45% of its CPU.

**Cause.** Each refusal names up to 100 sensors twice, and up to 100 stations. `encoding/json` reads the text twice, finds each field by reflection, and allocates each name.

**Fix.** `api/quickread.go` reads the form that servers write, in one pass. The names share one copy of the text. Anything else, such as an escape, a space, a ranking or a field of a later release, is left to `encoding/json`, so the result is always what that would give.
An id or a group's value is copied, since servers and callers keep those without their replies. The public API is unchanged.

**Tests.** `TestLargeRefusalIsReadWithFewAllocations` counted 251 and 352 allocations, and now allows 20. `TestQuickReadingAgreesWithEncodingJSON` and a fuzz test compare the two readers on damaged replies.
