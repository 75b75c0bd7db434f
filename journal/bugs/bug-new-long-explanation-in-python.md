# Python was late with a long `explain`, or lost it

**Found by** the check of the clients, on crowded cores. With 48,000 sensors and the manual's 500 ms, 46 of 65 queries gave `no_server`, and 9 were late by up to 113 ms.

**Cause.** Reading the reply took 260 to 310 ms, where a server allows about 220. Over half went on constructors. The JSON parser also held the interpreter for 120 ms, so the caller's thread could not give up in time.

**Fix.** Explanations skip their constructor, and the parser lets other threads run after each object. Reading takes 150 to 180 ms. The same script then had 9 lost and 2 late of 20 before, and 6 lost and none late of 40 after.

**Test.** `test_a_long_explanation_is_cheap_to_read_and_lets_the_deadline_be_kept`.

**Left.** The rest is the parser's own time, which a machine that is short of cores can still stretch past the deadline.
