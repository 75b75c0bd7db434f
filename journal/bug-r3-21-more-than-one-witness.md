# More witnesses did not cure two clocks that stand still

**Found by** an earlier check of the clocks. A lone server and its witness are paused together, and a far station's old sample is then answered. The case is `two-clocks-stand-still`, and it is still open.

A second reader proposed asking more machines for their time. We built three forms, in which a check counts only once every process that was asked has answered, or is 400 ms late.

| who is asked | the case | the case with a deadline of 1 s | refused beside a far process |
| --- | --- | --- | --- |
| every process | holds | 3 of 3 replies wrong | 200 of 200 |
| the two quickest | not run | not run | 200 of 200 |
| a second, if it is at most 20 ms slower | 1 of 3 wrong | 3 of 3 wrong | 200 of 200 |

The last column is `TestFarProcessDoesNotHoldUpALoneServersCheck`. Each form also failed `TestLoneServerAnswersWhicheverOtherProcessesAreCutOff`. None was kept.

**Not built:** asking only the processes that a reply uses, and only where its deadline allows. That would spare those refusals, at one exchange with each such process for each check.
It would not change the third column. A station that is silent for the whole deadline must either be given up, which lets its old sample through, or stand at its limits.
The second is true, but it ends the use of `max_rate` for every silent station, which the fifth promise gives. None of the forms helps several servers on one host.
