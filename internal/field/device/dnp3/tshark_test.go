package dnp3

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/field/device/dnp3/link"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// The driver and the mock were written together, so only an outside decoder can show that they speak DNP3.
func TestWiresharkReadsBothEndsAsTheyWereMeant(t *testing.T) {
	tshark, text2pcap := testtool.Program(t, "tshark"), testtool.Program(t, "text2pcap")
	o := devicetest.StartOutstation(t, eachKind)
	site := open(t, o, devicetest.Patience, eachKindsPoints...)
	site.Read()
	site.Close()
	o.Do(func() { o.FragmentSize = 400 })
	points, _ := analogs(120, 1)
	site = open(t, o, devicetest.Patience, points...)
	site.Read()
	o.Do(func() { o.SendLink(link.RequestStatus) })
	site.Read()
	site.Read()

	var dump strings.Builder
	o.Do(func() {
		for _, sent := range o.Traffic {
			fmt.Fprintf(&dump, "%s 0000 % x\n", map[bool]string{true: "I", false: "O"}[sent.ByMaster], sent.Bytes)
		}
	})
	capture := filepath.Join(t.TempDir(), "dnp3.pcapng")
	convert := exec.CommandContext(t.Context(), text2pcap, "-D", "-T", "40000,20000", "-", capture)
	convert.Stdin = strings.NewReader(dump.String())
	testtool.Must(t, convert.Run())
	decoded := string(testtool.MustGet(exec.CommandContext(t.Context(), tshark, "-r", capture, "-O", "dnp3").Output()))
	for _, want := range []string{
		"From: 3, To: 10, DIR, PRM, Unconfirmed User Data", "From: 10, To: 3, PRM, Unconfirmed User Data", "Request Link Status", "Status of Link",
		"Function Code: Read", "Function Code: Confirm", "Parameters Invalid or Out of Range", "[correct]",
		"Binary Input With Status", "Point Number 0 (Quality: Online), Value: 1", "Point Number 1 (Quality: Online), Value: 0",
		"32-Bit Binary Counter", "Point Number 7 (Quality: Online), Count: 4000000000",
		"32-Bit Analog Input", "Point Number 0 (Quality: Online), Value: -70000", "Point Number 119 (Quality: Online), Value: 4980",
		"16-Bit Analog Input", "Point Number 1 (Quality: Online), Value: -300",
		"32-Bit Floating Point Input", "Point Number 302 (Quality: Online), Value: 49.8",
	} {
		if !strings.Contains(decoded, want) {
			t.Errorf("tshark did not find %q", want)
		}
	}
	for _, unwanted := range []string{"incorrect", "Malformed", "Unknown Object"} {
		if strings.Contains(decoded, unwanted) {
			t.Errorf("tshark found %q", unwanted)
		}
	}
	if t.Failed() {
		t.Logf("%.6000s", decoded)
	}
}
