package source

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestSlowPollsNeedReadsThatSeeEveryOutage(t *testing.T) {
	const meter = "modbus://m/holding/1?type=int16&heartbeat=holding/99&heartbeat_ms=3000&masters=one&poll_ms="
	for _, c := range []struct {
		spec  wire.Spec
		lacks bool
	}{
		{wire.Spec{Source: meter + "9000", Period: 1500 * time.Millisecond}, false},
		{wire.Spec{Source: meter + "9000", Period: 1501 * time.Millisecond}, true},
		{wire.Spec{Source: meter + "9000", Period: time.Second, Kind: wire.Live}, true},
		{wire.Spec{Source: meter + "9000", Period: time.Second, Kind: wire.Live, Assume: "reports_loss"}, false},
		{wire.Spec{Source: meter + "0", Period: time.Minute, Kind: wire.Live}, false},
	} {
		if needs := NeedsOf(c.spec); (len(needs) > 0) != c.lacks {
			t.Errorf("%+v needs %v", c.spec, needs)
		}
	}
}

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
