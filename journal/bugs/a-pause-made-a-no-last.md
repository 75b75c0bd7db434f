# A pause made a no last

## The problem

A reply may speak of any instant until its round ends, so every holder cut later runs of yes to the end of an earlier round. If that round's server was paused, the end was when it woke.
With a deadline of 5 s, the alarm was seconds late on servers that had not been paused.

## The options

| option | outcome |
| --- | --- |
| A yes carries how long before it the last no was (`Outcome.Clear`). | This mends a pause during the first yes. A pause during a no still failed at least 5 of 50 seeds. |
| The judge lets a no last until its server finishes it. | The trial did this. It hides the delay, so it was not taken. |
| **A round's window also ends at its reply's instant.** | With `Clear`, no seed fails under the old judge. |

`Clear` is still needed, since a pause can come before the evidence, and the instant of that yes is then truly late.

A reply's instant is on the wall clock, which can be stepped. So it is converted with the least lead that the wall clock had in the five seconds before the round, or at its end. That can only make it later.
An instant from before the round, as `max_age_ms` allows, is not used.
