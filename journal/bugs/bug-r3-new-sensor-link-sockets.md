# The sensor link's sockets lost devices, or held up their station

The check of the clients and connectors found four of these, and the check of the leads the last.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With 60 devices behind a pulled cable, a Modbus meter of the same process was refused. | A write to a full UDP socket blocked the main loop. | Writes go through a bounded queue, and are dropped after 1 s. | `TestSendDoesNotWaitForRoom` |
| A device that used the machine's second address never finished a handshake. | The system chose the answer's source. | Each answer names the address that its datagram came to. | `TestAnswersComeFromTheAddressThatTheDeviceUsed` |
| A device never reached a station whose name had two addresses. | Dialling UDP always succeeds, so only the first was used. | Each try takes an address that has not had one. | `TestAddressThatDoesNotAnswerGivesWayToTheNext` |
| An empty datagram closed a connection. | The DTLS library takes it for the end. | Both ends drop it. | `TestStrayDatagramsEndNoConnection`, `TestEmptyDatagramIsPassedOver` |
| A device that restarted behind a gateway with one source port stayed unreachable. | Its hello went to its old connection. | A hello begins a second connection, which replaces the first once its handshake has succeeded. | `TestDeviceThatRestartsMayKeepItsPort` |

The library's listener has no place for any of these, so the station now shares out its port itself.
Closing idle connections would have cured the last too, but only after a keep-alive time, which may be a day.

## Cost, and what remains

One more copy of each datagram that is sent, and `golang.org/x/net`. Dead devices can still fill the system's queue, and so lose datagrams for live ones, unless `net.core.wmem_max` is raised.
