package opcua

import (
	"testing"

	"halden.example/bracket/internal/testkit/devicetest"
)

func TestServerThatDisownsItsDataIsNotBelieved(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set load Double 12.5 0")
	s := openPatient(t, "opc.tcp://"+server.Address+"?security=none&stamps=changes&node=ns=2;s=load")
	devicetest.Expect(t, s.Read(), 12.5)
	for _, mostNodes := range []int{1000, 1} {
		server.Do("max-nodes %d hidden", mostNodes)
		for _, c := range []struct {
			stateAndLevel string
			want          any
		}{
			{"1 255", "its state is Failed"},
			{"2 255", "NoConfiguration"},
			{"3 255", "Suspended"},
			{"4 255", "Shutdown"},
			{"5 255", "Test"},
			{"6 255", "CommunicationFault"},
			{"7 255", "Unknown"},
			{"0 2", 12.5},
			{"0 0", "in maintenance"},
			{"0 1", "no data"},
			{"null 1", "no data"},
			{"null null", 12.5},
			{"0 255", 12.5},
		} {
			server.Do("standing %s", c.stateAndLevel)
			devicetest.Expect(t, s.Read(), c.want)
		}
	}
}

func TestStandbyThatTakesOverInTheMiddleOfAReadIsNotBelieved(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"published", "hidden"} {
		server := devicetest.OPCUA(t, false)
		server.Do("max-nodes 1 %s", limit)
		s := openPatient(t, "opc.tcp://"+server.Address+"?security=none&stamps=changes&node=ns=2;s=load")
		for range 2 { // At a session's first read, and after one that it stood by.
			server.Do("set load Double 12.5 0")
			server.Do("standing 0 1")
			server.Do("take-over-after load")
			if r := s.Read()[0]; r.Err == nil && r.Value != 99 {
				t.Errorf("with a %s limit, it read the standby's %v", limit, r.Value)
			}
			devicetest.Expect(t, s.Read(), 99.0)
		}
	}
}
