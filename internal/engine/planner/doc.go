// Package planner answers the queries that reach one server, and asks for the probes and vouches that they need.
//
// The invariant: a reply speaks of one instant, which is no earlier than its query's age allows and no later than a barrier
// that has passed since it arrived, and all its evidence is read after that barrier. The planner does no I/O, and is told the time.
//
// # Rounds
//
// Queries that have the same question and about the same deadline share a lane, and those that wait in a lane together form a round. A
// round speaks of the earliest instant by which all its queries had been sent. It moves that instant by a few milliseconds if a boundary
// between samples is in the way. A silent sensor is waited for only while it could still reply promptly.
//
// A query with an age first passes through rounds about earlier instants, which only ever answer. Package stills has those stages.
//
// The planner could itself be held up, so each round leaves a refusal with the desk, which sends it if the deadline comes first. A query
// that the planner never began gets the physical limits. Even that needs a barrier, to show that the inventory with those limits is still
// in force.
//
// Within the planner, Planner keeps the queries, and decides when each round is worked on and when it replies. Its reader turns evidence
// into tallies. If those are too wide, the tightener has the chooser make a plan, and has the Prober send it. None of those parts can
// reach the planner's queue or send a reply.
//
// # Choosing probes
//
// A count or a sum takes the cheapest set of probes that removes enough width, which the code calls a cover. A probe that may be late
// counts as dearer, and the plan gets a spare for it unless that costs more than the risk.
// A sensor whose promise has lapsed is in doubt for every count, so it counts as cheaper the more of those are making plans.
//
// A min or a max works in steps, because one low reading can rule out many sensors. Going by their last readings, it first probes the
// sensors that it expects to save more than they cost. It skips that step if the query has hurry.
//
// The planner plans around a sensor that is overdue. A small round probes it as well, if it may only have slowed down and its band is too
// wide or may have lapsed. Other sensors make up for those that block whenever that is likely to give an answer, even if they must all be
// probed. That has to begin while a probe still fits the deadline. So a station tells of a missing signal as soon as it is overdue, and a
// round stops counting on a late vouch in good time.
//
// # Sending probes
//
// Requests for probes and vouches travel in the stream, so every server knows what has been asked for. The server that holds the
// station's link sends each request once, however many rounds wanted it. The reply becomes evidence for every query on every server. This
// is what prevents a storm of probes when many callers ask about one feeder.
//
// Large plans are sent at a steady pace, and small ones overtake them. A probe of a simulated sensor that may well be late is sent with
// one or two copies. It gets none if its plan is large or has enough spares, or if its client has a budget.
//
// A plan sends only the probes that the field's links have room for, as package flow reckons that, and is made again for the rest.
// On a link that is full, no probe is copied, or repeated while it may be in the queue.
//
// # Servers that stand apart
//
// Between control centres, the barrier takes a real share of a short deadline, and leaves little time for vouches. Servers stand apart if
// the round trip to a majority takes 8 ms or more. Three things then change.
//
//   - A round that is about to run out of time makes a last call. The station vouches at once for the signals that it has, and for the
//     rest in a later frame.
//   - A round may wait a few milliseconds longer for evidence that is on its way. Elsewhere it does that only for a caller that already
//     holds an interim refusal to fall back on.
//   - A server with no peer nearby takes a nearby field process as a second witness of its clock. The code calls that process its
//     neighbour.
package planner
