# A busy planner refused from a still

## The problem

Only an answer may speak of an instant before its query. A real run of `day` at 5 s, on six crowded cores, had four refusals that were true at no instant since theirs was sent. All were `overloaded`.

A round at a still normally sends its queries on before their deadline. A planner that is far behind ends its overdue rounds as they stand, with no last look. That path did not ask what kind of round it was.

## The fix

Such a query is left to the server's own timer, which refuses it at the limits. There is no time for a fresh round. The other ways to leave a round were read again, in the planner and the coordinator, and each already tells the two kinds apart.

## Why nothing saw it

It needs a dear round that is overdue while the slice is spent, and the aged searches have neither. We gave every ordinary query of the search of overloads an age, but 84 seeds did not find it either, so that was not kept. The test calls the path itself.

That trial did show something else. On seed 9664, a flood of one fresh count met a site that was keeping to stills, and 1,245 of the flood's own queries had no reply in time. The other callers lost nothing. It was not traced.

## A part that was kept too long

A read that depends on the time is marked to stand until the present tick. A step that has paused compared that with the earlier time at which it began, and so used the read again for another instant of the same sample.
The search found it as a short cut that differed from its twin, at limits that had since narrowed. The reply was still true. Kept reads are now judged by the tick.
