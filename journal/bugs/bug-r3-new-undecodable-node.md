# A node that could not be decoded blinded its whole request

**Found by** the check of the edges, as a lead.

**How it showed.** One OPC UA node held an XML or cut-off extension object. The two sound nodes of its request were never answered.

**Cause.** Only a failure with a status code could be put down to a node. The library reports these as a bare "unexpected EOF".

**Fix.** Any failure is a node's if the session still gives the server's own list of namespaces. That costs one request after such a failure.

**Test.** `TestOPCUANodeThatFailsToDecodeWithNoStatusIsReadApart`.
