# The audit rejected a refusal that the manual allows

**Found by** the review of the known issues.

**How it showed.** A stalled server drops an explanation that would make its reply late, and refuses as `overloaded`. The audit called that malformed, while `bracket bench` accepted it.

**Cause.** The audit demanded an explanation of every reply that rests on evidence.

**Fix.** It excuses only an `overloaded` refusal, as docs/refusals.md does. The bounds are still held to the truth.

**Test.** The row "no explanation for want of time" in audit/check_test.go required the bug. Two rows replace it: a `too_slow` refusal and an answer are still malformed without one.
