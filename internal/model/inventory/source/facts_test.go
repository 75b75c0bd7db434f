package source

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestFactsAreReadInAnyOrderAndSpeltInOne(t *testing.T) {
	facts, err := ParseFacts(" Sole_Master  reports_loss sole_master", "MODBUS://meter/holding/1")
	if err != nil || facts.String() != "reports_loss sole_master" {
		t.Fatalf("got %q, %v", facts, err)
	}
}

func TestUnknownOrUnsuitableWordIsRefusedByName(t *testing.T) {
	for _, c := range []struct{ cell, source, want string }{
		{"all", "modbus://m/holding/1", `unknown word "all"; this source takes reports_loss, sole_master`},
		{"reports_loss,sole_master", "modbus://m/holding/1", "with spaces between them"},
		{"sole_master", "opc.tcp://plc?node=i=1", "sole_master, which is only for modbus, iec104"},
		{"in_order", "", "a sensor with no source takes none"},
	} {
		if _, err := ParseFacts(c.cell, c.source); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q beside %q: got %v, want %q", c.cell, c.source, err, c.want)
		}
	}
}

func TestFactsReachTheSourcesThatDriversSee(t *testing.T) {
	requests := Group([]wire.Spec{{Source: "modbus://m/holding/1?type=int16", Assume: "sole_master of_a_later_release"}})
	if got := requests[0].Sources[0].(Register).Facts; got != SoleMaster {
		t.Errorf("the register holds %q", got)
	}
	if got := FeedingOf(wire.Spec{Source: "feed://k", Assume: "in_order"}).Facts; got != InOrder {
		t.Errorf("the key holds %q", got)
	}
}
