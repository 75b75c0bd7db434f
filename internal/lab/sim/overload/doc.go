// Package overload searches for overloads that a site does not ride out. It has only tests.
//
// A seed chooses a site, divided or not, whose servers have one or two slow cores, and one overload of a few seconds: a caller that floods it
// with new counts, new sums or one repeated question, stalls of its servers, stolen CPU time, or a restart of the whole field. The rule is:
//
//   - No reply is wrong, and none is late from a server that was running.
//   - The other callers keep their answers throughout a flood.
//   - The site answers as before within 5 s of the end, plus the time to read each sensor once if its evidence was lost.
//
// A flood is also played at several rates, since its answers must level off as it grows, and never fall.
//
//	go test ./internal/lab/sim/overload -run Search -first 1000 -seeds 200 -v
//
// A flood may also have habits: deadlines of 60 s, waiting for samples, many names under one token, and hanging up.
// The site must then let go of its queries within half a second too.
//
//	go test ./internal/lab/sim/overload -run SearchOfHabits -first-habit 1000 -habits 48 -v
//
// A jam is an overload of the field's link, under the same rule. Its cause is one caller's exact questions, a restart of the field,
// or a squeeze of the link. The link may lose packets, have a bloated buffer, or carry only some of the field.
//
//	go test ./internal/lab/sim/overload -run SearchOfJams -first-jam 1000 -jams 48 -v
//
// A shortfall is a link of 40 to 110% of the site's need, or a stall of one that is just wide enough. Answers must fall no faster than the link's width.
//
//	go test ./internal/lab/sim/overload -run SearchOfShortfalls -first-shortfall 1000 -shortfalls 48 -v
package overload
