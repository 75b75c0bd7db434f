# The console kept lost marks, and painted over an outage

**Found by** the check of the console. Both come from judging the past by a number that can change.

- **Marks of service.** A page that slept through a rollback dropped each new list, since its inventory's version was lower. Lists are now ordered by when they were asked for.
- **The chart.** It drew each old reply for the question's present period, so a longer period covered an outage with an answer. The record now gives each reply's own `every_ms`. A reply from an earlier release is drawn for at most a second and its deadline.

**Tests.** "marks of service follow the inventory back after a rollback" and "a longer period paints over no earlier outage".
