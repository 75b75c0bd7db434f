package opcua

import (
	"errors"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/testtool"
)

// stampsEachRead is a server that puts the time of the read in its own stamp.
type stampsEachRead struct {
	request    *opcuaRequest
	now, stamp time.Time
	value      float64
	status     ua.StatusCode
}

func newStampsEachRead(options string) *stampsEachRead {
	now := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	return &stampsEachRead{request: requestOn(newNetwork(line.Options{}), "plc?node=i=1"+options), now: now, stamp: now.Add(-time.Hour)}
}

// requestOn reads one node each second, on a line of its own.
func requestOn(n *line.Network, address string) *opcuaRequest {
	node := testtool.MustGet(source.Parse("opc.tcp://" + address))
	return newRequest(newOPCUA(n, node.(source.Node).Endpoint), &source.Request{Period: time.Second, Sources: []source.Source{node}, IDs: []string{""}})
}

func (s *stampsEachRead) stale() bool {
	data := &ua.DataValue{Value: ua.MustVariant(s.value), Status: s.status, SourceTimestamp: s.stamp, ServerTimestamp: s.now}
	return errors.Is(s.request.readingOf(0, s.request.nodes[0].ID, data, serverClock{repliedAt: s.now}).Err, ErrStale)
}

func TestOPCUAValueWhosePollsHaveStoppedIsUnknown(t *testing.T) {
	// A letter is a second. The source polls the same value (p), finds a change (c), gives one under its old stamp (v) or does nothing (-).
	// Or it polls with its clock set an hour back (<) or forward (>), or its status is bad (b). The read that follows is known (.) or stale (S).
	for _, c := range []struct{ name, options, does, want string }{
		{"a poller dies and returns", "", "pppp---pp", "....SSS.."},
		{"it dies while the value moves", "", "ppppcccc--", "........SS"},
		{"it dies twice", "", "pppp--c--", "....SS.SS"},
		{"a stamp that never moves", "", "------", "......"},
		{"a stamp for each change", "", "cccc---c--", ".........."},
		{"changes there and back", "", "cpp--cp--", "........."},
		{"a flicker is unlearnt", "", "cppp--c--c---", "....SS.SS...."},
		{"a live value whose stamp has stuck", "", "pppp--vvv--", "....SSSS..."},
		{"filler under the last stamp", "", "pppp--v--", "....SSSSS"},
		{"a device flaps and dies", "", "ppppppppp--c--c--c--c---", ".........SS.SS.SS.SS.SSS"},
		{"the source's clock is set", "", "pppp<pp--p>pp--", ".......SS....SS"},
		{"the source's clock is behind", "", "<ppppp--", "......SS"},
		{"pulses between reads", "", "-p---p---p---p---", "................."},
		{"brief losses of the device", "", "-bpbpbpbp---", "............"},
		{"a loss does not thaw it", "", "pppp--b--", "....SS.SS"},
		{"many uneven pulses", "", "p--p---p--p----p--p---p--p----p---", ".................................."},
		{"a poller slower than the period", "", "p--p--p--p--p--p--p----", "...................SSSS"},
		{"declared polls", "&stamps=source", "--cc--p", "SS..SS."},
		{"a declared server's stamp", "&stamps=server", "pppp---", "......."},
	} {
		s, got := newStampsEachRead(c.options), ""
		var skew time.Duration
		for _, act := range c.does {
			s.now = s.now.Add(time.Second)
			skew += map[rune]time.Duration{'<': -time.Hour, '>': time.Hour}[act]
			if act == 'c' || act == 'v' {
				s.value++
			}
			if s.status = ua.StatusOK; act == 'b' {
				s.status = ua.StatusBadCommunicationError
			} else if act != '-' && act != 'v' {
				s.stamp = s.now.Add(skew - time.Duration(len(got))*time.Millisecond - 50*time.Millisecond)
			}
			got += map[bool]string{false: ".", true: "S"}[s.stale()]
		}
		if got != c.want {
			t.Errorf("%s: %s gave %s, want %s", c.name, c.does, got, c.want)
		}
	}
}

func TestOPCUAPollerThatDiedBetweenRareReadsIsNoticed(t *testing.T) {
	s := newStampsEachRead("")
	for i, sincePoll := range []time.Duration{0, 0, 0, 0, 5 * time.Minute} {
		s.now = s.now.Add(10 * time.Minute)
		if s.stamp = s.now.Add(-sincePoll); s.stale() != (sincePoll > 0) {
			t.Errorf("read %d, %v after a poll, was misjudged", i, sincePoll)
		}
	}
}

func TestOPCUAPulsesBetweenRareReadsAreNoPolls(t *testing.T) {
	s := newStampsEachRead("")
	for i, minutesAgo := range []int{8, 6, 3, 1, 5, 2, 7} {
		s.now = s.now.Add(10 * time.Minute)
		if s.stamp = s.now.Add(-time.Duration(minutesAgo) * time.Minute); s.stale() {
			t.Errorf("read %d was called old", i)
		}
	}
}

func TestOPCUAFrozenValueStaysUnknownToItsNextReader(t *testing.T) {
	for name, freeze := range map[string]func(*stampsEachRead){
		"its polls stop": func(s *stampsEachRead) {
			for range 5 {
				s.now = s.now.Add(time.Second)
				s.stamp = s.now
				s.stale()
			}
			s.now = s.now.Add(time.Minute)
		},
		"its stamp stops in the future": func(s *stampsEachRead) {
			later := s.now.Add(time.Hour)
			s.request.readingOf(0, s.request.nodes[0].ID, &ua.DataValue{Value: ua.MustVariant(s.value), ServerTimestamp: later}, serverClock{repliedAt: s.now})
			s.now = later
		},
	} {
		for address, same := range map[string]bool{
			"plc?node=i=1": true, "plc?node=i=1&offset=5": true, "plc?node=i=1&user=other": true, "plc?node=i=2": false, "other?node=i=1": false,
		} {
			for _, before := range []string{"", "&stamps=server"} {
				s := newStampsEachRead(before)
				freeze(s)
				if s.request = requestOn(s.request.network, address); s.stale() != same {
					t.Errorf("after %s under %q, %s is stale: %v", name, before, address, !same)
				}
			}
		}
	}
}
