# An old end or an old hold came back as news

The check of old leads found the first: the upgrade of a server from the release before levels paged for an alarm that had ended ten days earlier. The check of alarms suspected the second from the code: a server that returns after a day brings back a hold whose end the others have forgotten.

## Causes

Every end in the `holds` file was news again at a start. The old release also saves an ended alarm with the time of its latest no, so that time could not be used.
An end was forgotten after a day, whoever had yet to hear of it.

## Fix

The file says whether an end is still news, and is written again when that changes. An end that lacks the mark is news only if its hold began in the last ten minutes. A time would not do for new files either, since an outage must not use up the ten minutes.

An end is forgotten only once every server has been in touch, with the latest log, for ten minutes. The bound of 200,000 alarms still holds, and `question_ended` still lasts a day.

## Tests

`TestAnEndIsNewsAfterARestartOnlyIfItWasBefore`, `TestAnEndIsKeptWhileAServerMayNotKnowOfIt` and `TestNoEndIsForgottenUntilEveryServerHasBeenBackForAWhile`. The second bug was not tried on real servers.
