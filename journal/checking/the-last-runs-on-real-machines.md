# The last runs of the round on real machines

Each question was written here before machines were borrowed for it. The rule for judging is [the same as before](a-thousand-machines.md#the-rule-fixed-before-any-run).

## Do the cures hold against real thefts?

The runs on 500 machines failed while hosts took time from a server or the sender. The cures were shown on one machine, by stopping and continuing processes.
A real theft takes single cores, and delays packets too, so only real machines can say whether the imitation was fair. Twenty machines showed the same failures as 500, so we use twenty.
The run also rehearses [the table of where the time goes](where-the-time-goes.md), which needs each machine's own cores and clock.
