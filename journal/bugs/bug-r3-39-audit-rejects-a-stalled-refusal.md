# The audit rejected a refusal that the manual allows

**Found by** the review of the known issues.

**How it showed.** A stalled server drops an explanation that would make its reply late, and refuses as `overloaded`. The audit called that malformed, while `bracket bench` accepted it.

**Cause.** The audit demanded an explanation of every reply that rests on evidence.

**Fix.** It excuses only an `overloaded` refusal that came in the second half of its deadline, since docs/refusals.md asks for a stall. The bounds are still held to the truth.

**Test.** Two new rows in audit/check_test.go: a `too_slow` refusal and an answer are still malformed without one.

**What failed.** The first fix excused every `overloaded` refusal, and removed the row "no explanation for want of time". A second reader found that too loose, so the row is back.
