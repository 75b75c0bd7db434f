package chaos

import (
	"slices"
	"strconv"
	"time"

	"halden.example/bracket/internal/lab/distance"
)

// Centres says where the servers are. With the zero value, all machines and callers stand side by side.
// Field machines are near each centre in turn, and a caller is near the one that its name picks.
type Centres struct {
	// OfServer holds each server's centre, counted from zero.
	OfServer []int
	// RoundTrip is added between any two centres, and so between a centre and whatever is near another.
	RoundTrip time.Duration
	// Near has field processes and client libraries prefer the servers of their own centre.
	Near bool
}

func (c Centres) count() int {
	if c.OfServer == nil {
		return 1
	}
	return slices.Max(c.OfServer) + 1
}

func (c Centres) ofMachine(number int) int {
	if number > 0 {
		return c.OfServer[number-1]
	}
	return (-1 - number) % c.count()
}

func (c Centres) ofCaller(name string) int { return distance.OfCaller(name, c.count()) }

// nearLinks is what a field machine has been told of its servers.
func (c Centres) nearLinks(machine int) (links []int) {
	for link, centre := range c.OfServer {
		if c.Near && centre == c.ofMachine(machine) {
			links = append(links, link)
		}
	}
	return links
}

func (c Centres) prefers(caller string, server, other int) bool {
	return c.Near && c.ofMachine(server) == c.ofCaller(caller) && c.ofMachine(other) != c.ofCaller(caller)
}

func (c Centres) name(server int) string {
	if c.OfServer == nil {
		return ""
	}
	return strconv.Itoa(c.ofMachine(server))
}

// along is what distance adds to one message.
func (c Centres) along(r route) time.Duration {
	if c.OfServer == nil || c.ofMachine(r.from) == c.ofMachine(r.to) {
		return 0
	}
	return c.RoundTrip / 2
}

// fromCaller is what distance adds to a query, and again to its reply.
func (c Centres) fromCaller(name string, server int) time.Duration {
	return c.toServer(c.ofCaller(name), server)
}

func (c Centres) toServer(centre, server int) time.Duration {
	if c.OfServer == nil || centre == c.ofMachine(server) {
		return 0
	}
	return c.RoundTrip / 2
}

// loseCentre parts a centre's servers from the other servers, the whole field and every caller.
func (w *World) loseCentre(centre int) (mend func()) {
	inside := func(machine int) bool { return machine > 0 && w.Centres.ofMachine(machine) == centre }
	lost := slices.DeleteFunc(slices.Clone(w.servers), func(s *server) bool { return !inside(s.number) })
	var routes []route
	for _, s := range lost {
		s.cutOff++
		for other := -w.Processes; other <= len(w.servers); other++ {
			if !inside(other) {
				routes = append(routes, route{s.number, other}, route{other, s.number})
			}
		}
	}
	rejoin := w.sever(routes)
	return func() {
		rejoin()
		for _, s := range lost {
			s.cutOff--
		}
	}
}

// cross carries a query or its reply between a caller and this server. What a cut loses is sent again, as by TCP.
func (s *server) cross(c *call, arrive func()) {
	const resendAfter = 200 * time.Millisecond
	switch way := s.world.Centres.fromCaller(c.client.Name, s.number); {
	case s.cutOff > 0 && c.done:
	case s.cutOff > 0:
		s.world.after(resendAfter, func() { s.cross(c, arrive) })
	case way > 0:
		s.world.after(way, arrive)
	default:
		arrive()
	}
}

// inTurn deals servers among so many centres.
func inTurn(servers, centres int, roundTrip time.Duration) Centres {
	c := Centres{RoundTrip: roundTrip}
	for server := range servers {
		c.OfServer = append(c.OfServer, server%centres)
	}
	return c
}
