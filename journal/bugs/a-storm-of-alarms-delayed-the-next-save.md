# A storm of alarms delayed the next save

The check at peak load suspected this from the code. After each save of the `holds` file, the server rested a microsecond for each byte. With thousands of alarms that the log lacked, that outlasted the half second for which a new hold waits, so it was shown unsaved although the disk was sound.

A caller that waits now ends all but the first 50 ms of the rest. So while such a storm lasts and somebody is watching, the file may be written for each round that raises an alarm.
`TestAHoldIsSavedAtOnceAfterAStorm` shows it.

The same check saw an alarm unknown for half a second, while twenty readers listed 99,000 others. `Scheduler.Statuses` held the lock for a whole list, which held up the posts. It now lets go after each question. That has not been measured, and has no test.
