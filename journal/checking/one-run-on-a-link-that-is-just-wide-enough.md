# One run on a link that is just wide enough

The control of `TestKnownBugLinkThatIsALittleTooNarrowLosesHalfTheAnswers` must answer 85%. It fell from 89% to 79% at the commit "Let new sums, minima and maxima share one memory of parts".
We played the same jam on seeds 1 to 8, to tell a loss from chance.

| build | share answered on each seed | mean |
| --- | --- | --- |
| 7fc8c97a, before the work on speed | 0.94, 0.78, 0.39, 0.58, 0.92, 0.96, 0.94, 0.99 | 0.81 |
| Just before that commit | 0.89, 0.91, 0.81, 0.78, 0.96, 0.96, 0.97, 0.99 | 0.91 |
| With it | 0.79, 0.90, 0.81, 0.94, 0.96, 0.98, 0.99, 1.00 | 0.92 |

The commit lost nothing on average. One seed fell by a tenth and another rose by more, and each build is under the limit on two or three of the eight. We did not trace which detail of it moved them.
So one run could not judge this, and we did not change the system to suit that seed.

The test now holds the means of all eight seeds to the same two limits. They are 0.92, and 0.36 on the narrower link. The oldest build would fail it. It takes seven times as long.
