# The last runs of the round on real machines

Each question was written here before machines were borrowed for it. The rule for judging is [the same as before](a-thousand-machines.md#the-rule-fixed-before-any-run).

## Do the cures hold against real thefts?

The runs on 500 machines failed while hosts took time from a server or the sender. The cures were shown on one machine, by stopping and continuing processes.
A real theft takes single cores, and delays packets too, so only real machines can say whether the imitation was fair. Twenty machines showed the same failures as 500, so we use twenty.
The run also rehearses [the table of where the time goes](where-the-time-goes.md), which needs each machine's own cores and clock.

## Is five million valid with that client?

Nearly all the late replies of [the earlier runs](nine-servers-under-pressure.md) were at senders whose machines were frozen, and the client now reads what has come before it gives up. Five million sensors do not fit on one machine.
We take nine servers and four senders of eight cores, and 16 field hosts of four, with no trial to choose among them. The run should also show where the time goes at the largest size that nearly works.
