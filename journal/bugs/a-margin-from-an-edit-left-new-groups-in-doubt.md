# A margin from an edit left new groups in doubt

The check of alarms found it. A question got its margin by an edit. A feeder that a later switching made stayed `cannot tell` inside the margin, and so did one whose meter was bad during the edit.

Only the groups that said no at the edit were taken to be off. Now all are, except those that are on. One that cannot be told stays in doubt only if the question is older than this server's start, since it may then have a hold that was forgotten.

The test is `TestAMarginThatAnEditAddsPutsNoGroupInDoubt`.
