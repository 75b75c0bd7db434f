package source

import (
	"strings"

	"halden.example/bracket/internal/model/wire"
)

func (r Register) needs(spec wire.Spec) (needs []Need) {
	switch {
	case r.Heartbeat.Within == 0:
		needs = append(needs, Need{"a gateway may go on serving a dead meter's last value", "heartbeat=TABLE/ADDRESS&poll_ms=LONGEST_GAP", ReportsLoss})
	case !r.GivesPoll:
		needs = append(needs, Need{"a gateway may poll the value less often than its heartbeat", "poll_ms=LONGEST_GAP", ReportsLoss})
	case r.Poll > 0 && !r.Heartbeat.ShowsEveryStop(spec.Kind, spec.Period):
		needs = append(needs, Need{
			"reads on demand, or further apart than half of heartbeat_ms, can miss an outage that leaves the value older than poll_ms",
			"poll_ms=0 if the value is polled with each beat (or else read it at least twice in each heartbeat_ms)", ReportsLoss,
		})
	}
	if !r.Path.OneMaster { // That option states the same fact.
		needs = append(needs, Need{Risk: "a reply to another Modbus master may pass for the station's", Fact: SoleMaster})
	}
	return needs
}

func (n Node) needs(wire.Spec) (needs []Need) {
	if n.Stamps != StampsSource {
		needs = append(needs, Need{"an OPC UA server may go on serving a lost device's last value", "stamps=source", ReportsLoss})
	}
	if strings.HasPrefix(n.plainID(), "ns=") { // The standard fixes namespace 0, which plainID leaves out.
		needs = append(needs, Need{"a server that numbers its namespaces anew makes ns= another variable", "nsu=URI in place of ns=NUMBER", FixedNamespaces})
	}
	return needs
}

func (o Object) needs(wire.Spec) []Need {
	if o.Habits.Proves {
		return nil
	}
	return []Need{{"an RTU's old reply to another master may pass for the station's", "proof=required", SoleMaster}}
}
