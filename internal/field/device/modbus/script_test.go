package modbus

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

var scriptDepth = flag.Int("script-depth", 2, "how many events in a row the whole driver is put through")

// Each of these befalls the next request, but for the last two, which come between reads.
var scriptEvents = []string{"passed on", "lost", "busy", "refused", "silence", "11", "10", "4", "retried", "closed", "killed", "reopened", "check"}

// scripted is a unit behind a gateway which, as long as it can, passes on the oldest reply for each request.
type scripted struct {
	*gateway
	t        *testing.T
	relabels bool
	markers  string
	// needs is the pause after repliedAt within which the unit ignores a request.
	needs time.Duration

	// These are guarded by the gateway's lock.
	script    []string
	queue     [][]byte
	repliedAt time.Time
	// reads is in each value, so that an old one shows as well as another's.
	reads int
	// diskAtDeath is a copy of the device folder from when a request arrived.
	diskAtDeath string
}

// take returns the next event if it is of that sort.
func (s *scripted) take(betweenReads bool) (event string) {
	if len(s.script) > 0 && betweenReads == (s.script[0] == "reopened" || s.script[0] == "check") {
		event, s.script = s.script[0], s.script[1:]
	}
	return event
}

// reply takes a gateway's shortest timeout over the two events that only follow one.
func (s *scripted) reply(q query) (pdu []byte) {
	var timesOut bool
	s.locked(func() { timesOut = len(s.script) > 0 && (s.script[0] == "4" || s.script[0] == "retried") })
	if timesOut {
		time.Sleep(shortestTimeout)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.diskAtDeath != "" { // A process that was killed sends no more.
		return nil
	}
	event := s.take(false)
	if s.passOn(q); event == "retried" && !s.rtu {
		s.passOn(q)
	}
	switch event {
	case "11", "10", "4":
		return q.refuse(map[string]exception{"11": unitIsSilent, "10": noPathToUnit, "4": deviceFailure}[event])
	case "closed":
		for _, conn := range s.conns {
			conn.Close()
		}
		return nil
	case "killed":
		s.diskAtDeath = s.t.TempDir()
		testtool.Must(s.t, os.CopyFS(s.diskAtDeath, os.DirFS(s.network.Options.Dir)))
		return nil
	}
	if event == "silence" || len(s.queue) == 0 {
		return nil
	}
	if pdu, s.queue = s.queue[0], s.queue[1:]; event == "lost" {
		return nil
	}
	if code := map[string]exception{"busy": deviceBusy, "refused": illegalAddress}[event]; code != 0 {
		pdu = []byte{pdu[0] | exceptionFlag, byte(code)}
	}
	if s.repliedAt = time.Now(); s.relabels {
		pdu[0] = pdu[0]&exceptionFlag | q.pdu[0]
	}
	return pdu
}

func (s *scripted) passOn(q query) {
	switch marker := q.pdu[0] != 3 || q.count != 1; {
	case time.Since(s.repliedAt) < s.needs:
	case !marker, s.markers == "given", s.markers == "given in its table" && q.pdu[0] == 3:
		s.queue = append(s.queue, q.give(10*s.reads))
	case s.markers == "refused":
		s.queue = append(s.queue, q.refuse(illegalAddress))
	}
}

func (s *scripted) read(site *devicetest.Site, reader, register int) (known bool) {
	s.locked(func() { s.reads++ })
	got := site.Readers[reader].Read(s.t.Context()).Readings
	devicetest.ExpectTrueOrUnknown(s.t, got, float64(10*s.reads+register))
	return got[0].Err == nil
}

func (s *scripted) play(script []string) {
	open := func() *devicetest.Site { return s.open(s.t, "1?unit=1", "3?unit=1") }
	station := open()
	turn := func(i int) (known bool) {
		var event, disk string
		s.locked(func() { event, disk, s.diskAtDeath = s.take(true), s.diskAtDeath, "" })
		if disk != "" || event == "reopened" {
			if station.Close(); disk != "" {
				s.network = s.process(false)
				s.network.Options.Dir = disk
			}
			station = open()
		}
		if event == "check" {
			check := devicetest.Open(s.t, s.process(true), "modbus://gateway/holding/7?type=uint16"+map[bool]string{true: "&framing=rtu"}[s.rtu])
			s.read(check, 0, 7)
			check.Close()
		}
		return s.read(station, i%2, 1+i%2*2)
	}
	for i := range 4 {
		turn(i)
	}
	s.locked(func() { s.script = script })
	for i := range len(script) + 3 {
		turn(i)
	}
	s.locked(func() { s.script, s.queue = nil, nil })
	for tries := 0; !turn(0) || !turn(1); tries++ {
		if time.Sleep(5 * time.Second); tries == 30 {
			s.t.Fatal("the unit is not read again")
		}
	}
	// A trial of a shorter pause may cost one read.
	if failed := slices.DeleteFunc([]int{0, 1, 2}, turn); len(failed) > 1 {
		s.t.Fatal("the unit does not stay read")
	}
}

func eachScript(script []string, more int, visit func([]string)) {
	if more == 0 {
		visit(script)
		return
	}
	for _, event := range scriptEvents {
		eachScript(append(slices.Clip(script), event), more-1, visit)
	}
}

// This search is shallower than that of the decisions, but takes in the connections, the lock and the device folder.
func TestNoScriptOfFaultsAndRestartsCrossesAReply(t *testing.T) {
	for _, kind := range []string{"gateway", "relabelling gateway", "serial server", "unit that needs a pause"} {
		for _, markers := range []string{"given", "given in its table", "refused", "ignored"} {
			t.Run(kind+", markers "+markers, func(t *testing.T) {
				t.Parallel()
				eachScript(nil, *scriptDepth, func(script []string) {
					if !testtool.Sampled(kind, markers, script) {
						return
					}
					t.Run(fmt.Sprint(script), func(t *testing.T) {
						withGateway(t, func(t *testing.T, g *gateway) {
							s := &scripted{gateway: g, t: t, relabels: kind == "relabelling gateway", markers: markers}
							g.rtu, g.toAll, g.serve, g.network.Options.Dir = kind == "serial server", true, s.reply, t.TempDir()
							if kind == "unit that needs a pause" {
								s.needs = 300 * time.Millisecond
							}
							s.play(script)
						})
					})
				})
			})
		}
	}
}
