// Package feed turns values that are pushed to a station into its sensors' samples. It does no I/O, and is told the time.
//
// A Sampler knows no protocol. It is given dated values by address, and is the station's driver for fed sensors.
// Programs is the protocol of JSON lines in front of it. Package mqtt is another.
//
// # What a feeder may do
//
// Replies stay true if a feeder does any of these, at any time:
//
//   - It connects, leaves, dies in the middle of a line, stays silent, or is one of several that write the same key.
//   - It writes at any pace and in pieces of any size, also while the station is paused.
//   - It writes a value late, again or out of order, if age_ms says how old it is by then.
//   - It answers a read late, twice, out of order, after a restart of either end, or never.
//   - It writes anything else at all, or never reads what the station writes. That harms no sensor.
//
// These are taken on trust, since nothing can check them:
//
//   - A value is within its deadband of the truth, and was measured age_ms before it was written, or up to margin_ms less. So a feeder that is
//     paused between the two, or keeps its own queue for over a second after a stall, makes a value seem newer than it is.
//   - A line that comes within Prompt of being written was written as it came. One whose age is at most Prompt may also swap places with
//     a value that was measured within Prompt of it, unless both come over one connection and the second is no older by its age_ms.
//   - If a source states in_order, each connection's lines are in the order in which they were measured.
//   - While two processes host one station, both are given every value.
//
// # Samples
//
// A silent sensor's missing sample widens it by its max_rate × (the heartbeat + two periods + 100 ms). Its last value may already have
// been a heartbeat old, and the station's clock may have stood still for a moment. A sample's age errs on the high side, usually by less
// than a quarter of a period.
//
// If the station's clock stands still, as in a paused virtual machine, the servers notice and add that time to the values' ages, unless
// their clocks stood still too. That includes values from the second after the stop, which may be a backlog.
// A stop can also make a newer value seem older. So once one has been dropped, the next sample waits for a server to bound the stop.
//
// # Taking a sensor up
//
// Replies must never go back to an older value. So a station uses only values that were measured after it took the sensor up, which it
// does at these times:
//
//   - It first reaches its servers after it starts, or its process takes it back from another.
//   - The sensor is added to it, moves to it, or gets another key or another read.
//   - Its servers have lost their evidence, as when they have all restarted, or it moves to another partition.
//
// A new site has shown nothing yet, so a station's very first start there accepts earlier measurements too. They must still be written
// after it has reached its servers.
//
// A value outside the sensor's limits stretches them even if it is too early or too old to be a sample, or is in doubt.
package feed
