# On a slow line each new probe put off the last

Found by the check of the devices. A meter with a `max_rate`, a period of 1 s and a round trip of 2.4 s gave no answer in 130 when it was asked
about three times a second, and nearly all when it was asked one question at a time.

A sensor kept one waiting probe, and a newer probe replaced the sample that it waited for. The station raises each probe to the current sample, and a read
that takes longer than a period is always of an earlier one, so none ever met it.

The sensor now keeps the probes for different samples apart, and replies to each as soon as it can.
`TestLaterProbeDoesNotPutOffAnEarlierOne` shows it. It costs a report for each sample of such a line while it is asked about.
This had to wait for late reads to be dated rightly, since it lets many more answers rest on them.
