# A unit that was late twice crossed its values

The mechanism here was replaced by [one ledger of owed replies](../field/one-ledger-of-owed-replies.md).

**Found by** reading, and then shown on a real station behind a mock Modbus TCP gateway: 67 replies were wrong, such as 20 for a register that is always 400.

**Cause.** The gateway passes a late serial reply on under the next request's id. The station discarded one reply and paused, which two rounds of longer pauses had not made safe.

**Fix.** It keeps the requests that a unit may still owe (`modbusarrears.go`), and puts each reply down to the earliest that it fits. A read of another table ends the arrears at once.

**Test.** `TestUnitThatIsLateSeveralTimesCrossesNoValues`, `TestNoMixOfDelaysBehindAGatewayGivesAnotherRequestsReply` and `TestGatewayThatStaysOneReplyBehindCrossesNoValues` fail without it.
`TestConnectionThatHasGoneSilentIsReplaced` now counts five requests, not four.

**Cost,** not measured. Each silence costs one more request and one more pause.

**Left.** A unit that ignores other tables is still trusted by time. [Two other habits of gateways](bug-new-open-in-the-connectors.md) defeat the count.
