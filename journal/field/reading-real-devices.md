# Reading real devices

**Problem.** Bracket's promises need to know that a sample was taken and where it lay. A device that is silent
inside its own deadband proves neither. So the station polls every sample and runs the same sensor logic as the simulator.

This is the first version. [One connection a line](one-connection-a-line.md) says which of its choices proved wrong.

## What the libraries and standards really do

Read in the source of simonvetter/modbus v1.6.4 and gopcua v0.8.0, and in OPC 10000-4, "Read Service".

| assumed | found | so |
| --- | --- | --- |
| The Modbus timeout bounds a read. | It bounds one request. Dialling has a fixed 5 s, and `Close` waits for the same lock as a read. | The exchange runs on its own goroutine, and `Device.Read` returns at its deadline without it. |
| A late Modbus reply might be taken for the next. | The library skips other transaction ids. But a timeout in the middle of a frame leaves the stream out of step. | Any timeout closes the connection. |
| An encrypted OPC UA session checks the server. | gopcua encrypts to whichever certificate the server names. | The source pins the certificate's fingerprint. |
| A bad session signature is an error. | `CreateSession` logs it and returns no session and no error, and `ActivateSession` then dereferences nil. | A panic in an exchange is one failed read. |
| `maxAge` 0 gives a fresh value. | A server that cannot meet it returns its best effort. | Stated in the docs. Timestamps could expose it only by trusting two wall clocks. |

## Choices

- **A connection for each Modbus unit, not each gateway.** The library makes one request at a time, so on a shared
  connection a dead unit would hold up the rest for a whole timeout. It costs the gateway more connections.
- **All ones is unknown by default, even in signed types,** where it is -1. SunSpec code marks a missing `int16` as
  0x8000, so both patterns are unknown by default. A true -1 taken for unknown widens an answer; a marker taken for -1 falsifies it.
- **No default for `type`.** Half a float read as an integer is often a plausible number.
- **Requests never span a gap.** That would save round trips, but a device may refuse the whole request for one unmapped register.

Not tested: any physical meter, and the two AES policies of OPC UA. The tests use pymodbus 3.0.0rc1 and asyncua 2.1.0.
