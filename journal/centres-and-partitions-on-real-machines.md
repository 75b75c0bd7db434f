# Centres and partitions on real machines

Each question here was written down before machines were borrowed for it.

## Is the loss of a centre valid on a real network?

`bench` plays distance and loss with relays on loopback. That leaves out TLS, the packets of 1,200 links, separate clocks, and what TCP does when packets vanish.
The released build failed this on 19 machines, with 9 late replies and 1,419 extra refusals. The smallest like cluster is 20 machines:
five servers of four cores in centres of 2, 2 and 1, two senders, and 13 field hosts with 1,201 field processes.
