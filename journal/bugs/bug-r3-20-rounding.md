# Rounding gave a wrong list, bound or verdict

**Who found it.** The checks of questions and of the engine, which compared replies with exact fractions.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Of 476/400 and 749.7/630, both 1.19, one was in neither `certain` nor `possible`. | Rounded quotients were compared as if exact. | Lists compare scaled terms widened by their rounding. | `TestSharesThatTieAreBothListed` |
| The median of -5000.1 and 5000.2 was 0.04999999999972715. | The rounding of the two ends swamped their small difference. | Such a quantile is interpolated in decimals. | `TestQuantileBetweenOppositeSignsIsNotLostInTheirRounding` |
| `sum(load / rating) > 0` said no for a load of 5e-324. | The term underflowed to zero, and slack was only relative. | A term never underflows to zero, and the slack of a sum that is not all zeros has a floor. | `TestTermThatUnderflowsKeepsItsSign` |

**Rejected.** Rounding the quantile outward would refuse it at accuracy 0. Adding the least float to every slack would send each sum of zeros to decimal arithmetic.
It would not be enough either: 5e-324 is 1% away from its float, and a factor of 10¹⁵ keeps that error.

**Cost.** Sensors whose scaled values tie are now `possible`, where equal floats used to make them `certain`. Equal floats do not prove equal values. Scaling a term takes one more comparison.
