# A healed site seemed to refuse without cause

**Found by** the search of healing, in seed 10000100777000216. Ten seconds after the last fault, an average within 0.01 was refused after 1.7 s.

**What happened.** Healing had no part in it. The question's two stations sample every 70 ms, in two partitions and five centres that are 10 ms apart. The doubt about their clocks was 37 and 55 ms, and the longest time with no boundary between samples was 42 ms.
The round moved past one station's boundary and then the other's until its time was up. That is the known refusal between distant centres, which the exam allows if the same trial passes with the centres side by side.

**Cause of the failure.** The exam looked the sensors up in the first inventory. An edit had since moved the blocker to the other station, so the exam timed its samples by the wrong clock, and found 70 ms free of boundaries.

**Fix.** It uses the latest inventory. Its limits are unchanged. The seed passes with its centres side by side, and is in `TestSeedsThatOnceFailed`.
