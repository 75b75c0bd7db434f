# Repeating questions

**Problem.** A chart or an alarm needed a script that polled Bracket and pushed to Prometheus. It died with its machine, and it had to
invent what a refusal means. Standing questions must outlast any server, show on all of them, and cost nothing when scraped.

| who asks | verdict |
| --- | --- |
| The scrape | The field's bill would follow the number of scrapers, and `for_ms` would see one reply in 15 s. |
| Every server asks everything | No messages and no failover. But three times the rounds, at three instants, and a restarted server would count `for_ms` from zero. |
| The registry's leader | Puts an election back on the answer path, and all the work on one server. |
| The first ready server by a hash of the query, which posts its results | Chosen. Nothing is agreed: a question that two servers ask for a moment gives two true replies. |

Only the last was built. The hash is of the query and not the name, so questions that differ in accuracy share a round.

**The run of yes travels with the result**, as a duration, since clocks do not compare. A returning server is the danger: it ranks first for
a third of the questions and knows none of their runs, so the alarms would have dropped for `for_ms`. It therefore waits 0.5 s, in which the others send it
all that they have. The first draft sent that once for each start. That can come before the newcomer has its registry, and a new question's first result can
likewise beat the question to a follower. So the number that asks for everything changes with the list as well.

**Cannot tell.** `_holds` is NaN then, so neither `== 1` nor `== 0` is true. That was not enough: the plain rule `_holds == 1` *resolves* when
a burning transformer takes its sensor with it, and Alertmanager sends the all-clear. Latching `_holds` in the server would break its
meaning, and cannot cover the loss of every server. So the shipped rule reads its own `ALERTS`, and ends only at a "no".

**Measured** on 32 shared cores with a load average of 50 to 85, so nothing here is a valid run. Runs that are compared ran side by side.

| | 300 sensors | 48,000 |
| --- | --- | --- |
| from `PUT` until all three servers show an answer | 0.17 s | 0.44 s |
| from `kill -9` of the asking server until another's result, with the state `holds` throughout | 0.59 s | 0.55 s |

`day` with 1,000 more questions a second, taken from its own traffic, and the record on, took 0.747 cores a server against 0.701 with neither: 7% more. A second pair gave 0.71 against 0.64: 11%.
Field cost was 8,089 against 7,731, and then 7,047 against 7,266, so its change is lost in the load. Empty bulletins alone took 0.6% of a server's CPU, because gob compiles a decoder for each message. None is now sent while there are no questions.

The dashboard's queries are tested against Prometheus. It has not been opened in Grafana, which was not to be had here.
