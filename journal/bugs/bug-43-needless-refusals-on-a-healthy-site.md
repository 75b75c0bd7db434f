# Needless refusals on a healthy site

**Found by** the check of the record of requests, the check of the suspects in the core, and the check of the core.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A fifth of the exact sums over 150 quick stations were refused, with no blocker. | The sum without rounding reads every sensor again. By then the instant had aged, and a station near a boundary gave two samples. That wider sum replaced the tally's. | The two are met. If that is not enough the group is tallied afresh, so that the round sees the boundary and moves past it. | `TestExactSumIsAnsweredAlthoughItsInstantHasAged` |
| A fifth of the 200 ms queries to a station that had been idle for three minutes were refused. | The round moved its instant past the doubt about the station's clock, beyond its deadline, and asked for nothing meanwhile. | A new round spends at most a quarter of its time on that. Otherwise it probes, and the reply ends the doubt. | `TestStationThatHasLongBeenIdleAnswersAShortDeadline` |
| An on-demand meter was refused at accuracies that one read would meet. | It was not read again within half a period, although its rate had widened it since. | A round that is about to refuse reads such devices if that would give an answer. | `TestDeviceIsReadAgainAtOnceIfAnAnswerDependsOnIt` |

**Cost.** An accuracy just above what a read leaves can now cause more than two reads a period. One that is out of reach still costs no more than polling.

**A wrong guess.** The first test of exact sums had 150 stations in the simulation, whose clocks are in more doubt than on one machine. There
every instant is near some boundary, and no exact sum exists. That scene now tests the refusal instead.
