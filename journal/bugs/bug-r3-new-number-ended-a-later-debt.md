# A reply's number ended the debt of a later master

**Found by** running the seeded searches of polled devices on 2,000 new seeds.

**How it showed.** A gateway stamps each reply with the latest request's number, and its RTU serves no group. In 7 seeds, a value was 2 to 3 s older than its read.

**Cause.** The station listens for one wait, to see whether a second reply has its number. The SCADA asked meanwhile, so the true reply came under the SCADA's number. The station then wrote off the one debt that was left, which was the SCADA's.

**Fix.** If a later master seems to have been answered, the station listens for a second wait (`iec104/rtus.go`).

**Test.** `TestGatewayThatStampsTheLatestNumberGivesNoOldValue` now has those seeds.

| what failed | why |
| --- | --- |
| End only the debts up to our own | Beside a SCADA that asks every 4.3 s, a lost reply's debt never ended. A sound RTU had a value in a third of its periods. |

**Left.** A SCADA that always asks again before its last reply has come can hide such a gateway for both waits.

## The searches

```sh
go test ./internal/field/device/modbus -first-seed 930000 -seeds 2000 \
  -run 'NoCaching|NoTimeoutOr|UnderAnotherUnits|SecondMastersReplyIs|NoisySpell'
go test ./internal/field/device/iec104 -run 'NoHistory/false_2.*true' -faults 2
```

Both passed. Six other tests have no flag, so their loops were edited to cover the same seeds.

| tests | result |
| --- | --- |
| The two `TestNoMixOfDelays…` | They passed. |
| `TestNoMixOfFaultsOnASerialLine…` | No value was wrong. Seed 930091 gave 388 values of 800, where 400 are required and the mean is 621. It did so before these changes too, and is now `TestKnownBugLiveUnitRestsOnAVeryFaultyLine`. |
| The three of RTUs that are late, queue or stamp | Only the 7 seeds above failed. After the fix, 2,000 more from 940000 passed. |
