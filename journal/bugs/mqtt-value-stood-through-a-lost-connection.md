# An MQTT value stood through a lost connection

**Found by** the check of the connectors and clients, with a relay before Mosquitto.

**How it showed.** The station's link to its broker dropped for a second, in which a thermometer reported 120. Twenty seconds later `max(oil) > 95` was still no.

**Cause.** A plain topic treated the loss of its broker as the silence of its publisher. But silence on a working subscription says that nothing has changed, and a lost one says nothing.

**Fix.** The values end with the subscription, as Sparkplug's do. That holds too if the broker refuses it when it is asked for again. A retained copy does not bring a value back, even with the same stamp, since a change that was not retained may have followed it.

**Cost.** After a lost connection, a plain topic's sensors are unknown until their next message.

**Tests.** `TestValueEndsWithItsConnectionAndReturnsWithTheNextMessage` and `TestValueEndsIfItsSubscriptionIsRefused`. Every search with a broker now has the judge `checkEndings`.
