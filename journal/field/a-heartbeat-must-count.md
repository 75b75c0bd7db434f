# A heartbeat must count

**Problem.** A meter has died, and its gateway gives the cached registers and zeros in turn. The heartbeat then reads 7, 0, 7, 0, and a cached load of 0 reads 0 throughout.
Those are also the bytes of a live meter with no load and a heartbeat that toggles. The station guessed "toggle" unless it had seen the heartbeat count, which it has not if it started after the meter died.

| option | outcome |
| --- | --- |
| Go on guessing, and store what was seen | It does not help a station that never saw the meter alive. Not built. |
| Take a coil or a discrete input for a toggle without being told | It saves an upgrade step, but a cached 1 in turn with zeros is the same fault. Not built. |
| Refuse a source with a coil heartbeat and no declaration | Stored inventories would no longer open. Not built. |
| A heartbeat counts unless the source says `heartbeat_kind=toggle` | Chosen. |

For a counter, a return to the value before is no beat. The sensor is then unknown, and the cause names the option. A declared toggle is judged as before.
`TestHeartbeatThatGoesBackAndForthMustBeDeclared` gave 0 as a live value on the old rule.

**Cost.** Sources with toggles are unknown from the upgrade until they are edited. The tests of counters pass unchanged, and those of toggles with only the option added.

**A wrong guess.** We also stopped a first reading of 0 from counting towards a counter's first beat. A sound counter that starts at 0 and moves every 10 s then gave a sample 7 s late, so that was taken back.
