# Moved meters gave other registers' values

**Who found it.** The check of earlier leads.

**How it showed.** Registers of 100, 400 and 200 were answered as exactly 300, 100 and 400, after an edit or `process assign --move` gave a serial line to another field process. If the old process was cut off, both went on polling. A process that reached only a server which was parted from the leader could also take back a station that it had lost.

**The causes.**

- A process that got a unit back trusted its own old record of debts, and sent no marker.
- Nothing made the new process wait for the old one, and a displaced process never stopped polling.
- Only the server with a process's link checked its stations, against a registry that could be old.

**The fix.**

- A Modbus unit that has had no reader owes one unknown reply, even if its line stayed open for other units. IEC 104 and DNP3 already doubted each new connection.
- The registry has a ledger of who reads which devices, and a process reads one only once its claim is in it. `go doc ./internal/model/custody` has the rules. It covers Modbus, IEC 104 and DNP3. An OPC UA server keeps its clients apart.
- A displaced station stops polling. The server tells the rival of a new claim, since an idle station could otherwise never hear that it was displaced.
- A server that does not keep up with the log goes by the assignments of one that does, and asks a majority before it passes a hello on.

**What the check of this fix found.** A server that was only parted from the leader granted claims unrecorded, as if the log were stuck. It now goes by another server's ledger, and sends its amendments through the others. A restore forgot the ledger, which backups now keep. And a process that returned under another host name waited for itself, with all its devices. A place is now its device folder, and a start elsewhere takes over what never moved, while a remnant holds the rest.

Worst, a displaced process took its station back from one that was only cut off. A station that two live processes host now has a lease: its holder stops polling 5 s after [a server last heard it](a-one-way-cut-renewed-the-lease.md), and the other waits 7 s. That makes a standby's return take about 12 s. A lease for every station would have lost the excursions that a process sees while it is cut off.

A deeper search then let the lingering link of a dead start replace or end its successor's tenure, twice in 4,200 seeds. Going by the order of links cured only one. A start must now show that it still runs before it does either.

**What I decided against.** Working out the waits when an edit is made misses a retirement that is followed by an addition, and a grant that is under way. One owner for each address fails where many substations use the same private addresses. Refusing every link at a lagging server would blind its stations after any change of a token.

**What it let me delete.** `Record.IsInherited`, and the flag behind it.

**What it costs.** The ledger needs level 3. Below that, a claim waits only for processes that are linked, or were 2 s ago: a server closes the link that speaks for a moved station, which my first try missed. Each start of a process, and each new device, waits for one entry of the log, or for 2 s if the log takes none. A process that is told to stop waits up to a second to let go. Devices that are moved from a process which is away are unknown until it returns, or `bracket process stopped` is run. A start on another machine waits 1 s, or up to 5 s while its rival is linked. With 5 s for both, a standby took ten seconds to return.

**What is left.** A process that is displaced by a second start while it is cut off goes on polling. Making that start wait for an operator would end the takeover from a dead machine. A move that also respells the device's address is not recognised. Both were fixed later: [the first](a-second-start-read-beside-one-that-was-cut-off.md), and [the second](the-ledger-did-not-know-every-reader.md).

**The tests.** `TestUnitThatIsTakenUpAgainMayOweAnotherMachineAReply`, `TestNoUnitEverHasTwoReadersAndAllAreReadInTheEnd`, `TestMovedMeterIsReadOnlyOnceItsLastProcessHasLetGo`, `TestDisplacedStationStopsPollingButKeepsItsFeed`, `TestServerThatIsPartedFromTheLeaderGoesByTheLatestAssignments` and `TestHelloAtAServerThatIsBehindNeedsTheLatestAssignments`.
The search first missed a move from a cut-off process, since its processes were dead too often.
