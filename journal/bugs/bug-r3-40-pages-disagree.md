# The manual's pages contradicted each other

**Who found it.** Those who listed the promises of 8a76d5be. The numbers below are those of their three lists.

**Cause.** A page stated a rule without the exception that another page gave, or a fix changed only one of them.

**Fix.** Where the product could keep the stronger promise, it was changed. Otherwise the page now gives the exception, and a shortfall is a known issue.
No test can compare the meaning of two pages. The manual's tests check the new links.

**What went wrong on the way.** Many pages were mended with their bugs, and nobody kept count. When the lists were gone through, over half of the disagreements were still there.

## Queries, clients and partitions

| item | subject | how it is settled |
| --- | --- | --- |
| 11, 12 | The narrowest refusal, and the same one from each server | promises.md and refusals.md name the exception, which is a known issue. |
| 13 | Losing any two servers of five | control-centres.md names the known issue, which has a case. |
| 14 | What partitions change for callers | large-sites.md points to the list. |
| 15 | Small questions are never held | None. The pacer does not hold them, and the refusal has another cause. The page now keeps the two apart. |
| 16 | A caller within its share never waits | It never waits for a turn. Lateness in a flood is a known issue, with a case. |
| 17 | `version` never falls | promises.md and the API's description give the same two exceptions. |
| 18 | Promise 3 needs no disk | That is said only of sensors that keep to their limits and rates. |
| 19 | A rate beyond 5 s | promises.md says when a sensor on demand is overdue. |
| 20 | The interval outside the limits | promises.md says that there are no bounds until the reading is stored, and links to the details. |
| 21 | Promise 5 in a refusal with no bounds | Such a refusal leaves no value out. promises.md says that it counts no sensors. |
| 22 | A pause that goes unseen | None for replies. The limit for waiting times is linked, and is a known issue. |
| 23 | Asking again after `selector_too_slow` | The product was changed: time that is lost to a busy server gives `overloaded` (bug 30). |
| 24 | The verdict of a decision with groups | http-api.md says to read each group's own. |
| 25 | No server is ready | alarms.md says what to expect, and no longer what is certain. |
| 26 | A removed server | refusals.md says who gets the refusal, and who gets 503. |
| 27 | The other sensors' result | refusals.md gives the condition. |
| 28 | An event's `id` | Both places have the same words. |
| 29 | Standing questions in the metrics | metrics.md gives the exception. |
| 30 | Reads on demand | The README and devices.md allow for reads ahead of a recurring question. |

## Devices, feeds and links

| item | subject | how it is settled |
| --- | --- | --- |
| 1 | What commissioning covers | promises.md claims only many of the assumptions about disks and polled devices. |
| 2 | Reporting a reading outside the limits | promises.md gives the rule for sensors on demand. What a restarted device loses is on its own page. |
| 3 | How fast a fed sensor widens | feed.md no longer says that it is like any other. |
| 4 | No reply from a device | devices.md says that the rate counts first, for at most 5 s. |
| 5 | When a bad reading counts | From that sample on, on both pages. |
| 6 | When a sensor is unreachable | promises.md says when it is overdue. The example in mqtt.md is a death, which is a bad reading. |
| 7 | When a linked device misses a jump | sensor-link.md adds a changed setup. |
| 8 | When a linked device speaks | The introduction names limits and bad readings, and says "chiefly". |
| 9 | A publisher's fast clock | It is harmless only up to a second. |
| 10 | A station's stopped clock | feed.md gives the exception. |
| 11 | Group 16 | The option says why it is best left empty. |
| 12 | Another master with `ask=read` | None. The originator address lets the station see that master, and the point is then unknown. |
| 13 | `bracket check` of fed sources | devices.md gives the result, which was tried. |
| 14 | Device folders of two clusters | field-link.md says that they must not share a Modbus line. |
| 15 | Adding a meter | The task names the known issue. |
| 16 | Certificates | Both pages say that they apply to a site with credentials. |
| 17 | A lone server with no witness | It refuses on time, and the page says only that. |

## Running a site

| item | subject | how it is settled |
| --- | --- | --- |
| 1 | How soon a revocation works | Within a second, or 5 s at a server that is cut off. That is a known issue, with a test. |
| 2 | A revocation is for good | security.md names older disks and older backups. |
| 3 | Lost disks that return | The task links to the exceptions. |
| 4 | How long a change waits | The product was changed, so that a hung disk fails it (bug 41). The two minutes remain only in the notes of an earlier release. |
| 5 | Misread files | inventory.md names the known issue, which has tests. |
| 6 | Old exports | None. The changelog says only that its two new rules spare them. |
| 7 | Addresses | The registry decides who is a member. `--peers` still gives addresses to try. |
| 8 | Going back | upgrading.md says that the exception holds in both directions. |
| 9 | Tokens in a restore | None. A revoked or expired token is not one that the site lacks. |
| 10 | A stale export | security.md says to take a stale backup instead. |
| 11 | When credentials take effect | The task says that one server's copy spreads a revocation. Field processes still need their own. |
| 12 | Two wiped disks of three | The table's rows no longer overlap. |
| 13 | Exit statuses | None. One page is only more exact. operations.md says what a repeated removal gives. |
| 14 | The largest undivided site | None. The flag keeps whole any site that the limit lets be whole. |
| 15 | Ten million sensors | None. That is the inventory's limit. What nine servers of 8 cores can answer is a known issue. |

The other items of those lists are places where the product promises less than its brief. They are stated limits or known issues, and not disagreements between pages.
