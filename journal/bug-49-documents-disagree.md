# The documents disagreed with each other

Found by the listing of every promise, in 24 places. Changes had been described in one of the manual, the API's description, the help and the audit's table, and not in the rest.

Each was checked against the code, and now says what that does: who may mark a sensor, what a lying station can do, what priority gives, which commands stream,
what `--changes-only` shows, what a watch takes, what a backup holds, and when `version` can fall. No behaviour changed, so there is no new test.
