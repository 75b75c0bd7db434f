# A no with an age ended a later hold

The check of the engine found it. `max(oil) > 95` with an age of 5 s was raised, ended and raised again while a transformer stayed at 120.

## Cause

The engine let an aged reply go back, which is mended there. But a standing question also took any no, even of an instant from before the yes that raised its alarm.

## Fix

A round that would end an alarm counts for nothing if its instant, or a side query's, may be from before the question's last raising. The question is then asked again at once, with no age. The times are the asker's own, so no wall clock is compared.

Limiting every round's age to the time since the raising was rejected: it would take a question out of the stills at each hold.

## Cost

One fresh query, when an alarm ends within the reply's age of a raising, an edit or a start of its server.

## Test

`TestNoRoundEndsAHoldThatBeganAfterItsInstant`, which also wants a later no to end the alarm with no fresh query.
