package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestEstimateFitsOneScreen(t *testing.T) {
	command := program(t, "estimate", "sensors.csv", "export.csv", `sum(load{id=~"a|b", station="north"}) within 5% every 2s`, "max(load) > 90")
	command.Dir = t.TempDir()
	for name, text := range map[string]string{
		"sensors.csv": "id,station,quantity,min,max,period_ms\na,north,load,0,100,1000\nb,north,load,0,100,1000\nc,north,load,0,100,1000\n",
		"export.csv":  "time,a,b\n2027-01-06 03:10,50,60\n2027-01-06 03:11,55,60\n2027-01-06 03:12,50,60\n",
	} {
		testtool.Must(t, os.WriteFile(filepath.Join(command.Dir, name), []byte(text), 0o600))
	}
	out, err := command.CombinedOutput()
	said := strings.Join(strings.Fields(string(out)), " ")
	for _, want := range []string{"1 of the inventory's sensors have no", "about 60 samples", "streaming 2.00 2.00 100.0% 8.0 21", "100.0% max(load) > 90"} {
		if err != nil || !strings.Contains(said, want) || strings.Count(string(out), "\n") > 24 {
			t.Fatalf("%v: want %q in\n%s", err, want, out)
		}
	}
}
