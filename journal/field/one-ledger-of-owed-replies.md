# One ledger of owed replies

## The problem

A serial Modbus reply has no number and names no address, so a late one can pass for the next request's. This was mended for
[serial servers](../bugs/bug-14-crossed-serial-replies.md), for [gateways](../bugs/bug-new-late-twice-behind-a-gateway.md) and for [full disks](../bugs/bug-new-serial-line-on-a-full-disk.md), in two separate counts.
A check against a record then found four more forms: a `check` beside the station, a restart, a late "busy", and a unit three replies behind.
In each of these, and in the known issues, something other than a reply had ended a debt, or a debt had never been written down.

## The rule

`ledger.Ledger` is a list of requests with no clock. A reply is put down to the earliest request that it fits, and ends that one and all before.
A value is taken only if that request belongs to the current read. `line.Record` stores the list before each request leaves, and every turn on the line begins by loading it.
Its copy in memory belongs to the `Network`, so `readAfresh`, which closes every reader, needed no change.

What a reply fits is narrow only where that is certain:

| frame | what it ends |
| --- | --- |
| Data | The earliest debt of its length. The function code counts only with `framing=rtu`, since gateways rewrite it. |
| Exception 1, 2 or 3 | The earliest debt, or with `framing=rtu` the earliest of its function. After exception 5, none until data has passed that request. |
| Exception 6 | One debt, and only if all are alike. |
| Exception 4, 10 or 11, silence, a close, a bad checksum, another transaction's number | None. |

Everything else in the package only chooses the next request, and cannot make a value wrong.

## Ending debts without a clock

Safety was the easy half. The old lapse had also kept debts few, and these options were weighed to replace that. Those marked "argued" were not built.

| option | outcome |
| --- | --- |
| Keep asking a dead unit for its blocks | Argued. A day makes 86,400 debts, and a unit that refuses markers needs one marker for each. |
| Send a dead unit only markers | Argued. One value skips them all, but a live unit that ignores the marker is never read again. |
| Markers, and a block each time the silence has doubled | Chosen. After 17,000 failed reads, two blocks returned in 17 requests, or 29 if markers are refused. |
| Bound the list by folding old debts into one count | Argued. Each folded debt then needs a reply of its own. So the fold keeps a count for each shape, and forgets only the order. |
| Mark by the other table only | The old rule. It fails where function codes are rewritten or the table is ignored. It is still tried first with `framing=rtu`, as it needs no neighbouring address. |
| Mark with the diagnostic echo, function 8 | Argued. It could carry a number, but it is optional, and a station sends nothing but reads. |
| On a full disk, wait twice `--wait` | The old rule, which is a lapse. An empty file's time now holds the number of debts instead. |

A unit that ignores all four kinds of marker, and has blocks of one length, can never show that a reply was lost. Each read then takes one more request for each loss,
and after about 30 the unit is unknown until someone restarts it and deletes its file. The old code read such a unit again within 40 s, sometimes wrongly.

## The searches

The model is in the comment of package `modbus`.

    go test ./internal/field/device/modbus -run TestNoBehaviour/rtu=false -search-depth 5
    go test ./internal/field/device/modbus -run TestNoBehaviour/rtu=true -search-depth 4
    go test ./internal/field/device/modbus -run TestNoScript -script-depth 3

**The decisions.** The first two visit every state within that many requests: 1,547,225 on Modbus TCP, and 935,759 with RTU frames, in three to four minutes each.
None gives a wrong value. From each state between reads, a mended line gives a value in one read, or in a few if the unit ignores markers.
The old code was tied to sockets and clocks, and cannot be run there. So five of its rules were put into the new code, one at a time:

| old rule | requests to a wrong value |
| --- | --- |
| Trust the function code on Modbus TCP | 2 |
| Exception 4 is the unit's reply | 2 |
| Exception 10 ends the request | 2 |
| "Busy" ends the current request | 4 |
| Owe at most two replies | 4 |

**The whole driver.** The third plays every sequence of 12 events, for 12 kinds of line, through the connections, the lock and the device folder. It runs unchanged on the old driver,
which gave a wrong value in 722 of the 1,728 scripts of two events. The new one gives none in those, nor in the 20,736 of three.

**Two faults in the new code** came out of the first search. After exception 5, refused markers were taken for silence, which cost a read.
And the count on a full disk forgot that a request had been acknowledged, so a refusal out of turn ended its debt and a wrong value followed.
We suspected the second, yet depth 4 passed. The model had let a read be cut short only after a request, which put the fault one step deeper. It now allows that between requests too.

**One that it missed.** The first draft sent a marker whenever a like debt was owed, even the read's own. Behind a gateway that stays one reply behind, no read ever ended.
An old test caught it. The search had only mended lines by losing all that was owed.

## A second master

No ledger knows another machine's requests. With `framing=rtu`, data that fits no debt makes the unit unknown, and that alone held the case 3 times in 3.
A gateway shows no such frames, so a changed value is read twice. Without that, the case with a SCADA on the same gateway failed 3 times in 3.

We first meant to confirm with a marker. But if the gateway drops our own reply before the marker arrives, the marker is answered in step and confirms the stranger's value.
A repeat brings our first reply or our second, and both are right. A value that differs three times in a row cannot be confirmed, and is taken at its word for 30 reads.

**This is the dearest part.** Six meters of 60 ms share a line, change ten times a second, and are read each second, as in `known/exact-sum-on-a-busy-line.case`. These shares of exact sums were refused, in three runs each:

| rule | 500 ms deadline | 1 s deadline | 500 ms, with 5 ms meters |
| --- | --- | --- | --- |
| The old driver | 27 to 36% | 0% | not run |
| The ledger alone | 35 to 37% | 0% | 0% |
| Confirm each change (chosen) | 100% | 68 to 100% | 0% |
| The same, trusting a restless value for 600 reads | 100% | not run | not run |
| Confirm only a step of over four times the last | 33% | 0% | not run |

The second read fills a line that was 36% busy. The old driver also refuses 100% at 1 s if its meters take 120 ms. A deadline of 2 s does not help, and a period of 2 s leaves 12 to 28%.

The last rule also held the SCADA's case 3 times in 3. It was five lines in `read.weigh`, on a block's first word. We did not keep it, since it takes a stranger's value that is near the meter's own,
or that comes just after a true step, and a wrong answer is worse than a refusal. It would also need a step for each decoded sensor, and in a block of many noisy ones some sensor would mostly jump.
It is the first thing to try if sites with one master find the cost too high.

## Other costs

| measure | before | after |
| --- | --- | --- |
| Reads with a value, of 300, behind a gateway with random delays (mean of 120 runs) | 289 | 283 |
| Requests for those, with values that change at each read | 365 | 565 |
| Reads with a value, of 800, on a serial line where 15% of requests meet a fault (30 runs) | 660 | 632 |
| Requests for those | 860 | 1,561 |
| Minutes of an hour for which a block is known beside an ignored one (6 runs) | 54 | 52 |
| One steady read on Modbus TCP over loopback, on busy cores (3 runs, in turn) | 0.8 to 1.9 ms | 1.2 to 1.7 ms |
| A hundred scattered registers, likewise | 27 to 64 ms | 53 to 113 ms |

The last two are the lock and the record, which Modbus TCP did not have. They are not synced, which would cost a disk's sync for each request.

## Left as assumptions

A gateway that retries on its serial side makes several replies for one debt, and one that refuses a read by itself ends a debt out of turn.
Reading a change twice covers one stray reply, and not two. These are [stated](../../docs/promises.md#a-modbus-unit-has-one-master-and-replies-in-order), and neither search includes them.

Retries were [later put into the model](retries-and-starved-units.md), which also changed the rule for exception 4.
