# More witnesses did not cure two clocks that stand still

**Found by** an earlier check of the clocks. A lone server and its witness are paused together, and a far station's old sample is then answered. The case is `two-clocks-stand-still`, and it is still open.

A second reader proposed asking more machines for their time. We built three forms, in which a check counts only once every process that was asked has answered, or is 400 ms late.

| who is asked | the case | the case with a deadline of 1 s | refused beside a far process |
| --- | --- | --- | --- |
| every process | holds | 3 of 3 replies wrong | 200 of 200 |
| the two quickest | not run | not run | 200 of 200 |
| a second, if it is at most 20 ms slower | 1 of 3 wrong | 3 of 3 wrong | 200 of 200 |

The last column is `TestFarProcessDoesNotHoldUpALoneServersCheck`. Each form also failed `TestLoneServerAnswersWhicheverOtherProcessesAreCutOff`. None was kept.

**A fourth form** also asks each process that a round uses, and waits until it has answered or is 400 ms late. The case held in 3 runs of 3, and the simulations of a lone server passed.
But 3 of 3 replies were still wrong with a deadline of 1 s. We also asked eight processes for a loose sum, about 17 times a second for 10 s, with a deadline of 200 ms:

| | field cost | refused once a station is cut off |
| --- | --- | --- |
| one witness | 262 | 0 of 171 |
| the fourth form | 1,380 | 2 of 156 |

It takes one exchange with each process for each query, and leaves out the partitions of a divided site. It was not kept.

A station that is silent for the whole deadline must either be given up, which lets its old sample through, or stand at its limits.
The second is true, but it ends the use of `max_rate` for every silent station, which the fifth promise gives. None of the forms helps several servers on one host.
