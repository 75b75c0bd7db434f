package estimate

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// replaySwings has both sensors move by 10 in each second, and b begin that late.
func replaySwings(t *testing.T, rate float64, late int) *Result {
	t.Helper()
	row := fmt.Sprintf(",load,0,100,on_demand,%v\n", rate)
	sensors := testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,read,max_rate\na" + row + "b" + row)))
	rows := []string{"time,tag,value"}
	for s := range 400 {
		if rows = append(rows, fmt.Sprint(1799280000+s, ",a,", 50+10*(s%2))); s >= late {
			rows = append(rows, fmt.Sprint(1799280000+s, ",b,", 50+10*(s%2)))
		}
	}
	export := testtool.MustGet(ReadExport(strings.NewReader(strings.Join(rows, "\n")), sensors))
	asked := Question{api.Request{Query: "sum(load)", Accuracy: api.Within(50), DeadlineMs: 1000}, time.Second}
	return testtool.MustGet(Run(t.Context(), sensors, export, []Question{asked}, Options{Length: 200 * time.Second}))
}

func TestSensorWhoseReadingsBeginLateIsLeftOut(t *testing.T) {
	for late, want := range map[int]int{0: 2, 5: 2, 150: 1, 300: 1} {
		if r := replaySwings(t, 10, late); r.Sensors != want || r.Late != 2-want || r.Streaming.Contacts != float64(want) {
			t.Errorf("with one that begins after %d s: %+v", late, r)
		}
	}
}

func TestRateThatTheExportBreaksSavesNothing(t *testing.T) {
	sound, broken := replaySwings(t, 10, 0), replaySwings(t, 0.01, 0)
	if sound.FalseRates != nil || len(broken.FalseRates) != 2 || broken.Bracket != replaySwings(t, 1, 0).Bracket {
		t.Errorf("a true rate gives %+v, and a false one %+v", sound, broken)
	}
}

func TestNullDateIsNamed(t *testing.T) {
	for _, year := range []string{"0001", "1601", "9999"} {
		_, err := ReadExport(strings.NewReader("time,a\n"+year+"-01-01 00:00,1\n2027-01-06 03:12,1\n2027-01-06 03:22,1\n"), site)
		if err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("the year %s gives %v", year, err)
		}
	}
}

func TestDeviceThatIsReadForQueriesCostsOnlyItsReads(t *testing.T) {
	// An on-demand sensor is replayed as a device of its own.
	for read, contacts := range map[string]float64{"when_asked": 0.1, "on_demand": 0.2} {
		row := ",load,0,100,10," + read + ",modbus://meter/holding/"
		sensors := testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,max_rate,read,source\na" + row + "0?type=uint16\nb" + row + "1?type=uint16\n")))
		rows := []string{"time,a,b"}
		for s := range 400 {
			rows = append(rows, fmt.Sprint(1799280000+s, ",", 50+10*(s%2), ",", s%2))
		}
		export := testtool.MustGet(ReadExport(strings.NewReader(strings.Join(rows, "\n")), sensors))
		asked := Question{api.Request{Query: "sum(load)", Accuracy: api.Within(5), DeadlineMs: 1000}, 10 * time.Second}
		r := testtool.MustGet(Run(t.Context(), sensors, export, []Question{asked}, Options{Length: 200 * time.Second}))
		if r.Answered[0] < 1 || math.Abs(r.Bracket.Contacts-contacts) > contacts/10 {
			t.Errorf("%s: %+v", read, r)
		}
	}
}
