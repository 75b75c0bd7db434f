package source

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestPolledSourceNeedsWhatItNeitherProvesNorStates(t *testing.T) {
	const meter, beating = "modbus://m/holding/1?type=int16", "modbus://m/holding/1?type=int16&heartbeat=holding/99"
	for _, c := range []struct{ source, assume, want string }{
		{meter, "", "heartbeat reports_loss, sole_master"},
		{meter + "&poll_ms=500", "sole_master", "heartbeat reports_loss"},
		{meter, "reports_loss sole_master", ""},
		{meter + "&masters=one", "reports_loss", ""},
		{beating, "sole_master", "poll_ms reports_loss"},
		{beating + "&poll_ms=0", "sole_master", ""},
		{"opc.tcp://plc?node=ns=2;i=7", "", "stamps reports_loss, nsu fixed_namespaces"},
		{"opc.tcp://plc?node=ns=2;i=7&stamps=changes", "reports_loss fixed_namespaces", ""},
		{"opc.tcp://plc?node=ns=0;i=7&stamps=server", "", "stamps reports_loss"},
		{"opc.tcp://plc?node=nsu=urn:plant;s=ns=2&stamps=source", "", ""},
		{"iec104://rtu/1/1", "", "proof sole_master"},
		{"iec104://rtu/1/1", "sole_master", ""},
		{"iec104://rtu/1/1?proof=required", "", ""},
	} {
		if _, err := Parse(c.source); err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, need := range NeedsOf(wire.Spec{Source: c.source, Assume: c.assume}) {
			option, _, _ := strings.Cut(need.Option, "=")
			got = append(got, strings.TrimSpace(option+" "+need.Fact.String()))
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s with %q needs %q, want %q", c.source, c.assume, got, c.want)
		}
	}
}
