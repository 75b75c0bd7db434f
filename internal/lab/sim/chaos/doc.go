// Package chaos is a deterministic simulation of a whole site. The production server, cluster, station and
// sensor logic run in virtual time, on simulated disks, clocks and networks that fail as a seed decides.
//
// # What is checked
//
// docs/simulation.md says how to run it. A server that is killed loses whatever it had not synced to its disk. Every reply is judged as
// it is in bench. A reply can be true by luck, so the evidence behind it is checked too. That evidence must be as new as any that was
// acknowledged or used before. Its samples must have been current together, and its bounds on the stations' clocks must hold at one
// instant. Each query must get its reply by the deadline, unless its own server dies, pauses or is cut off from the caller meanwhile.
//
// # Variants
//
// Each of these adds one kind of trouble to that search. Choose one with -run.
//
//   - SensorsOnDemand: Some sensors are read on demand.
//   - WithDeadbands: Some sensors have deadbands.
//   - SecondTries: Queries arrive up to 8 s old.
//   - LateReads: Stations read their devices as real ones do: in turn, late in each period, or too slowly for it.
//   - StandStill: A field machine's clock stops briefly, again and again.
//   - LoneServer: There is one server, and its clock does that.
//   - AnyEvent: Any one machine's clock stops just as messages leave or arrive, most often while servers join or copy evidence. Some
//     routes are slow in one direction.
//   - DistantCentres: Those stops happen among three centres that are 10 to 40 ms apart.
//   - OnTerseLinks: The field links are terse, however few they are.
//   - InCrowds: A query or two count as a crowd, and a few frames as a flood. make race runs it too.
//   - AgedQueries: Some or all queries have a max_age_ms. An earlier instant's evidence must allow for all that has been heard since.
//   - ForSpreads: The questions ask for spreads.
//   - WhileEveryColumn: The searches run while every column of the inventory is edited. Each reply must be true of the version that it
//     names.
//   - OwnNumbers: Sensors have numbers of their own, including zero, negative ones and ones of 17 digits, and most questions use them.
//     Adding 125,000,000 to any seed does the same.
//
// # Breaches and generations
//
// Three searches in the same package check other rules. They run fewer seeds than -seeds says.
//
//   - -run BreachThatWasShown runs one seed in 3. Its sensors leave their limits and break their rates, and its disks also fill up. Once
//     a reply has shown such a reading, or an alarm has shown a broken rate, every later reply must allow for it.
//     Some seeds end by putting most disks back to old copies, and others by widening the limits and then undoing that.
//   - -run JumpThatWasShown runs one seed in 2. It stops the station and the servers just as a sensor jumps past its rate. If any reply
//     showed that jump, the rate must still be distrusted when they are back.
//   - -run GenerationsRise runs one seed in 15. It restarts the servers on current, old and empty disks, under wall clocks that are far
//     ahead or behind.
//
// # False limits and rates
//
//	go test ./internal/lab/sim/chaos -run KnownToBeFalse -seeds 5000 -timeout 0
//
// This lets the truth break the limits and the rates, while edits narrow limits and move sensors. A reply may miss the truth only while
// no server can know of the breach. In two seeds of three the edits go through the log. It runs a fifth of the seeds that you ask for.
//
// # Partitions
//
//	go test ./internal/lab/sim/chaos -run 'AcrossPartitions|PartitionsForget|OfPartitions' -seeds 15000 -timeout 0
//
// These run the searches again, on sites with one to four partitions and the real coordinator. Adding 100,000,000,000 to a seed gives the
// same trial with partitions. Some sites are split only as the trial runs. Stations also move between partitions, centres are lost, and
// one node or coordinator stalls while the rest of its server runs.
//
// The judge of replies knows nothing of partitions. The check of the evidence joins that of every partition in a reply, so all of it must
// hold at one instant, and no sensor may count twice. Once the site has healed, every replica must also have finished moving.
//
// Where centres are apart, a healed site may still refuse a query whose sensors are sampled so often that no instant is clear of their
// boundaries. The same trial must then pass with its centres side by side.
//
// # Healing
//
//	go test ./internal/lab/sim/chaos -run WhileASiteHeals -seeds 30000 -timeout 0
//
// This runs about 2,000 of those trials on five to seven servers, which heal within seconds. Two servers of one partition are cut off with
// part of the field, paused or killed. They may hear the others again long before their logs do, and in half the trials some never return.
// With CutSeeds, single links are cut and disks fill up too. -run SiteHealsAround demands answers while such faults go on.
//
// # The sensor link
//
// -run OverTheSensorLink runs one seed in 5. Beside the faults of servers and stations, datagrams are lost, repeated and held up.
// Devices restart, pause, change their addresses and have their clocks stopped. The checker counts each sample from when its device
// really took it. Package feeding covers the opposite case, in which a station's clock stops while its device's runs on.
//
// -run AcrossAnyGap runs one seed in 10. A sensor jumps or leaves its limits around a gap of up to 80 samples, and the breach must be
// known afterwards. A sensor that keeps to its rate must stay trusted.
package chaos
