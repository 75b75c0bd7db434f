# Polled values that show no sign of their age

These stay open. Each row has two runs with the same bytes at the same times. The only reply that is true in both is a refusal, and it would refuse the sound run for good.

| case | the sound run | the wrong run | why no extra read helps | second reader |
| --- | --- | --- | --- | --- |
| `gateway-with-no-sign-of-life` | A load stays at 400. | The meter dies, the load falls to 100, and the cache serves 400. | The cache answers every request. Refusing blinds each steady meter with no heartbeat. | agreed |
| `values-polled-less-often-than-the-heartbeat` | The load is polled with each beat, and falls at 60 s. | It falls at 5 s, and is polled at 60 s. | Every register is equal at every instant. Steps a minute apart prove nothing, since a set point moves so too, and the first comes too late. Dating a value by its last change blinds each steady one. | agreed |
| `node-frozen-before-its-first-read` | The server stamps changes, as the standard says, and the value has been 10 for an hour. | It stamps polls, and lost the device an hour ago. | Reads already have a `MaxAge` of 0. A neighbour that stamps polls proves nothing, since one server mixes both kinds. | agreed |
| `scadas-reply-waits-inside-the-rtu` | Our reply says 100. The load then rises, and the SCADA's says 150. | The SCADA's old reply says 100, and ours says 150. | See below. | agreed, but see below |

The last proof covers only an RTU that may hold any number of replies. The case itself [has since been fixed](bug-r3-12-held-up-scada-reply.md).

The second reader adds that the second proof is about defaults. An owner who knows how often a gateway polls its values has no option with which to say so.
