# Polled sources prove or state

## The problem

Five wrong answers of d92c87f0 had one cause: a reply does not say whether its meter lives, how old it is, or whose request it answers.
Each guess for those missed some case, cost requests, and blinded some sound device. Now a source proves each thing by an option, or states it.

## What each word turns off

Requests for sound equipment, counted by the tests:

| equipment | samples | bare | with its fact or proof |
| --- | --- | --- | --- |
| Modbus, steady | 200 | 202 | 202 |
| Modbus, changes each period | 200 | 401 | 202 |
| Modbus, changes with each read | 200 | 216 | 202 |
| Modbus, switched loads | 200 | 405 | 202 |
| RTU with no originator address, `sole_master` | 100 | 200 | 100 |
| The same RTU, `proof=required` | 100 | 200 | 200 |
| RTU with originator addresses, either | 100 | 100 | 100 |
| OPC UA | 20 | 22 | 22 |

## Decisions

- **`sole_master` keeps the vote against other units.** A gateway can give a dead unit's late reply its neighbour's number, which no statement about masters covers. It costs nothing while no unit owes a reply.
- **`masters=one` meets the need too,** since it says the same. It keeps its rereading of jumps, so that no stored source changes.
- **An RTU has one option for both proofs.** The station can see which the RTU gives, so the operator need not know. A refused group 16 counts, since the refusal follows every earlier confirmation.
  A read has no confirmation, so only its originator address can vouch for it.
- **An RTU that shows another master gets its checks back,** whatever was stated. That is an observation, and costs a true statement nothing.
- **`fixed_namespaces` turns off the memory of URIs.** A URI changes with a host's name or a firmware, which blinded sound servers. The price is that a false statement now goes unnoticed.
- **`reports_loss` keeps the server's own timestamp.** An old one is the server's word for the value's age, and no guess.
- **A service level of 0 or 1 disowns the data, and 2 to 199 do not.** A degraded server marks the values that it lacks. Servers that never set the level were reported to leave it empty, which says nothing.

## The gap between polls

Adding `poll_ms` to the age was not enough. When a meter comes back, its heartbeat moves at once, while the value is from before the outage, or is filler, until its next poll.
So a steady value waits for `poll_ms` of beats after a stop, and a blank one must stand for as long.

A station that has just started cannot know that no outage has just ended, so it waits too. That cannot be asked of a sensor on demand, or of one with a long period: each read would wait a whole gap.
Those go by the stops that they see, and the manual says so.

A first version counted only beats that were no filler. A coil is always all zeros or all ones, so a toggle would never have ended the wait.
