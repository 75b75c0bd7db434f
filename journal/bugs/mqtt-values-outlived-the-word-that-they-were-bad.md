# MQTT values outlived the word that they were bad

**Found by** the check of the connectors and clients, with Mosquitto.

**How it showed.** A dead meter was answered as exactly 412 until its heartbeat ended. Its gateway had said `{"quality":"bad"}` with no value, as OPC UA's JSON and Go's `omitempty` do. Or its last will had said `null`, with a timestamp.

**Cause.** Two filters ran before anything asked whether a message was bad. One dropped a message that lacked the value. The other dropped one that was stamped before the last, as every will is, since it is written when its device connects.

**Fix.** A path now also leads to the place where a missing value would be, and the one check of marks runs there. An entry with another name is left out, so one tag's mark does not blind its neighbours. A bad message ends the value whatever its stamp, unless that same message has a newer entry. `fault`, `fail` and `no` now count as marks too.

Sparkplug had neither hole, and now has a test of that.

**Cost.** A bad message that is merely late costs a refusal until the next value. A device that sends each field apart, with a plain `quality`, blinds its other fields with a bad one, since nothing shows whose mark it is.

**Left.** A message that leaves out a value of 0, with a good quality, looks like one about another field. That was [fixed later](an-mqtt-message-with-no-value-left-the-last-standing.md).

**Tests.** `TestWordThatAMeterIsBadCountsWithAnyValueAndStamp` walks eight shapes of payload, with messages that must end the value and others that must not. `TestLastWillsAndBareMarksEndValues` is a new search. The searches had missed it because their bad messages always had a value and a new stamp, and no judge asked whether a value had ended.

## The fix blinded sound sensors

**Found by** the check of the later fixes. A sound `load` was refused in every query beside a dead thermometer's `{"temp":null,"quality":"bad"}`, a signal report's `"quality":78`, or a bad entry that named another tag. So was one with `"status":"failover"`.

**Cause.** Every mark in a message without the value counted as the sensor's own, and `fail` was matched as a prefix.

**Fix.** subject.go asks what such a message is about. It is another's if it names another tag, or has a member that is null or that another sensor reads. That member must not have come with the sensor's own last value, nor be named like a fault's details. Any other such number excuses only a numeric quality that was never declared. Marks of the whole device, and those named after the value, always count.

We first meant to take any foreign member for another subject. But `{"quality":"bad","rssi":-110}` may well be this meter's end.

**Left.** `{"event":"door","code":17}` still blinds a source with `quality=code`, since `{"event":"lost","code":24}` looks the same. So does a bad mark beside a number that no sensor reads. The true answer wins, as `TestKnownBugAnotherMessagesCodeBlindsASensor` shows.

**Tests.** More shapes in `TestWordThatAMeterIsBadCountsWithAnyValueAndStamp`, and `TestMarkBesideAnotherSensorsValueIsThatSensors`.
