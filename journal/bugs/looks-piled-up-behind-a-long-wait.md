# A long wait ended in a stall

**Who found it.** The check at the limits.

**How it showed.** One query waited 45 s beside 35,000 a second that had deadlines of 60 s. As it ended, another caller's reply took 400 ms for a deadline of 200.

**The cause.** The desk kept each query's next look after the query was settled, and dropped those only from the front of its heap. Over a million piled up behind the one that waited, and then went in one call, under the desk's lock.

**The fix.** A query has one look, which knows its place in the heap, and leaves with it.

**The test.** `TestQueriesThatAreSettledLeaveNoLookBehindOneThatWaits`.
