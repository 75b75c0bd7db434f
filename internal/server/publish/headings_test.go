package publish

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// The three kinds of file share their rule for headings. This is the one package that can read them all.
func TestColumnThatLooksLikeASettingIsAppliedOrRefusedByName(t *testing.T) {
	site := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,feeder,substation,number:rating\na,load,0,9,17,4,5\n"))))
	kinds := map[rune]func(heading, cell string) error{
		'i': func(heading, cell string) error {
			_, err := sheet.Read(strings.NewReader("id,quantity,min,max,source," + heading + "\na,load,0,9,dnp3://rtu/10/analog/0?master=3," + cell + "\n"))
			return err
		},
		'g': func(heading, cell string) error {
			_, _, err := sheet.ReadGroups(site, strings.NewReader(heading+",feeder,capacity\n"+cell+",17,400\n"))
			return err
		},
		'p': func(heading, cell string) error {
			_, err := ReadPoints(strings.NewReader("question,address,"+heading+"\ntotal,8,"+cell+"\n"), true)
			return err
		},
	}
	// Each row names the files that refuse it: the inventory, the groups and the points.
	for _, c := range [][3]string{
		{"Scale", "0.1", "igp"}, {"Multiplier", "1000", "igp"}, {"CT ratio", "200", "igp"}, {"Offset", "-40", "igp"}, {"Gain", "10", "ip"},
		{"Scale", "1", "i"}, {"Offset", "0", "i"}, {"Offset", "8", "ig"}, {"Scale", "", ""}, {"Deadband", "2", "ip"},
		{"Slave ID", "3", "ip"}, {"Slave ID", "1", "i"}, {"Unit", "3", "p"}, {"Unit no.", "3", "p"}, {"Uint ID", "3", "p"}, {"Unit", "MW", "g"},
		{"Word order", "little", "igp"}, {"Word order", "ABCD", "ig"}, {"Data type", "int16", "igp"}, {"Bit", "3", "ip"},
		{"Data type", "float32", "ig"}, {"Data Type", "32-bit float", "ig"}, {"Data type", "REAL", "ig"}, {"Format", "Floating point", "ig"},
		{"Variation", "6", "i"}, {"Var.", "5.0", "i"}, {"Static Variation", "g30v5", "ig"}, {"Object", "30:5", "ig"}, {"Default variation", "Var 5 (float)", "ig"},
		{"Variation", "1", ""}, {"Static Variation", "g30v2", "g"}, {"Type", "real power", "g"}, {"Type", "float voltage", "g"}, {"Type", "single", "g"},
		{"Read mode", "when_asked", "ig"}, {"Polling", "When asked", "ig"}, {"Mode", "on demand", "ig"}, {"When asked", "yes", "ig"}, {"When asked?", "x", "ig"},
		{"Read mode", "periodic", "g"}, {"When asked", "no", "g"}, {"Maintenance", "on demand", "g"},
		{"Sensor", "m2", "gp"}, {"Meter ID", "4711", "gp"}, {"Groups", "17", "p"},
		{"Substation", "4", "g"}, {"Station", "4", "g"}, {"Rating", "500", "g"}, {"number:Rating", "500", ""}, {"Derating factor", "0.9", "ip"},
		{"Remarks", "new cable", ""}, {"Description", "0.1", ""}, {"label:Scale", "0.1", ""}, {"number:Scale", "0.1", ""},
	} {
		for kind, read := range kinds {
			err := read(c[0], c[1])
			if (err != nil) != strings.ContainsRune(c[2], kind) || err != nil && !strings.Contains(err.Error(), inventory.ColumnName(c[0])) {
				t.Errorf("in the file %c, %s with %q gives %v", kind, c[0], c[1], err)
			}
		}
	}
}

func TestPointsForMQTTAloneIgnoreTheLayoutOfRegisters(t *testing.T) {
	for column, want := range map[string]string{"slave,3": "total/@0:0", "word order,little": "total/@0:0", "sensor,m1": "column sensor", "scale,10": "column scale"} {
		heading, cell, _ := strings.Cut(column, ",")
		if got := pointsOf(fmt.Sprintf("question,%s\ntotal,%s\n", heading, cell), false); !strings.Contains(got, want) {
			t.Errorf("%s gave %s", column, got)
		}
	}
}

func TestPointsUnitMustBeItsQuestions(t *testing.T) {
	for cell, agrees := range map[string]bool{"kW": true, "[KW]": true, "": true, "-": true, "MW": false, "W": false} {
		row := testtool.MustGet(ReadPoints(strings.NewReader("question,address,Eng. units\ntotal,0,"+cell+"\n"), true))[0]
		if err := row.checkMeasure("kW"); (err == nil) != agrees || row.checkMeasure("") != nil {
			t.Errorf("%q gives %v", cell, err)
		}
	}
}
