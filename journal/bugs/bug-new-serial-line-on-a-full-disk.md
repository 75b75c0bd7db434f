# On a full disk, a check's reply passed for the station's

The mechanism here was replaced by [one ledger of owed replies](../field/one-ledger-of-owed-replies.md).

**Found by** the attempt to break the device fixes, as a lead.

**How it showed.** With a device folder that took no bytes, a `bracket check` was interrupted with a request on its way. The station answered [400, 400] for a register of 20.
It needs a serial server that gives replies to whoever sent last. One that gives them to all was safe, since the station saw the check's earlier reply.

**Cause.** Neither process could write its name in the lock or its backlog beside it, so neither knew of the other.

**Fix.** A file's time needs no room. A process that cannot write its backlog empties and touches the file, which shows it to the others (`modbusowed.go`).
An empty file for each unit has the time at which its last reply is due, and the next process leaves that unit alone until then.

**Test.** `TestChecksThatAreInterruptedOnAFullDiskCrossNoReplies`.

**Cost.** Up to four `stat` calls a request. On a full disk, a change of process with replies outstanding leaves that unit unread for up to twice `--wait`.
If the files cannot even be made, the log still says to run only one process.

**A mistake on the way.** At first there was one time for the whole line. The attempt to break this fix showed that one station's dead unit then kept another off the line for good.
`TestDeadUnitOnAFullDiskHoldsUpNoOtherStation` shows it.

**Rejected.** Having the check refuse to run: that leaves out a station's restart, and two stations on one line.
