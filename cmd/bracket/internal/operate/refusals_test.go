package operate

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/server/record"
)

func TestAdviceBlamesNoStationForOneDeadMeter(t *testing.T) {
	for meterAlone, want := range map[int]string{12: `Repair sensor "m3"`, 11: `Repair sensor "m3"`, 1: `Look at station "yard"`, 0: `Look at station "yard"`} {
		r := &record.Refusals{Stations: []record.Count{{Name: "yard", Alone: 12}}, Sensors: []record.Count{{Name: "m3", Alone: meterAlone}}}
		if got := repairAdvice(r); !strings.HasPrefix(got, want) {
			t.Errorf("a meter that alone blocked %d of 12 gave %q", meterAlone, got)
		}
	}
	if got := repairAdvice(&record.Refusals{Stations: []record.Count{{Name: "yard"}, {Name: "quay"}}}); got != "" {
		t.Errorf("no single repair would help, but the advice is %q", got)
	}
}
