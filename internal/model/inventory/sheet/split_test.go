package sheet

import (
	"strings"
	"testing"
)

func TestShiftedRowIsToldByTheStoredLabels(t *testing.T) {
	const rows = "a,load,0,100,High Street,17,,\nb,load,0,100,Quay,17,spare,\n"
	for _, last := range []string{stampPrefix + "0123456789abcdef", ""} {
		file := "id,quantity,min,max,address,feeder,note," + last + "\n" + rows
		stored := mustRead(t, file)
		for row, cut := range map[string]string{
			"c,load,0,100,Mill Road,east,17,":      "Mill Road,east",
			"c,load,0,100,Mill Road,east,18,":      "Mill Road,east",
			"c,load,0,100,Mill Road,east,,":        "Mill Road,east",
			"c,load,0,100,Mill Road,4,17,":         "Mill Road,4",
			"c,load,0,2,500,,17,":                  "2,500",
			`c,load,0,100,"Mill Road,east",17,`:    "",
			`c,load,0,100,"Mill Road",east,17,`:    "",
			"c,load,0,100,Mill Road,17,,":          "",
			"c,load,0,100,Mill Road,18,new meter,": "",
			"c,load,0,100,Quay,17A,,":              "",
			"c,load,0,100,,17A,,":                  "",
		} {
			_, err := readNext(stored, strings.NewReader(file+row))
			if (err == nil) != (cut == "") || err != nil && !strings.Contains(err.Error(), `line 4: "`+cut+`" may be one cell`) {
				t.Errorf("%s under %q: got %v", row, last, err)
			}
		}
		for _, spaced := range []string{strings.Replace(file, "a,load", "a, load ", 1), file + `c, load, 0, 100,"Mill Road, east", 17, , `} {
			if _, err := readNext(stored, strings.NewReader(spaced)); err != nil {
				t.Errorf("stray spaces under %q: got %v", last, err)
			}
		}
		if _, err := readNext(stored, strings.NewReader(file+"c,load,0,100,Mill Road,east,17,"+asIsMark)); (err == nil) != (last != "") {
			t.Errorf("a row that is vouched for under %q: got %v", last, err)
		}
	}
}

func TestNumbersOfOtherSensorsDoNotVouchForACutOne(t *testing.T) {
	const header = "id,quantity,min,max,period_ms,feeder,note\na,load,0,900,,17,spare\n"
	for _, others := range []string{"b,closed,0,1,500,17,\n", "b,load,0,1,,17,\nc,load,0,900,500,17,\n"} {
		stored := mustRead(t, header+others)
		_, err := readNext(stored, strings.NewReader(unended(stamped(t, stored))+"new,,load,,0,1,500,,,,,,,,17,"))
		if err == nil || !strings.Contains(err.Error(), `"1,500" may be one cell`) {
			t.Errorf("beside %q: got %v", others, err)
		}
	}
}

func TestNumbersInTheirPlacesShowThatARowIsNotShifted(t *testing.T) {
	stored := mustRead(t, "id,quantity,unit,min,max,from_bus,to_bus\nl1,load,kW,0,100,A,B\nl2,load,kW,0,100,B,C\n")
	for row, sound := range map[string]bool{
		"l3,default,load,kW,0,100,1000,,1,50,,,,N,A,": true,
		"l3,default,load,kW,0,250,1000,,1,50,,,,N,A,": true,
		"l3,default,load,kW,0,100,,,,,,,,N,A,":        true,
		"l3,default,load,kW,0,2,500,,,,,,,,A,":        false,
		"l3,default,load,kW,0,100,1000,,1,5,,,,,A,":   false,
	} {
		if _, err := readNext(stored, strings.NewReader(unended(stamped(t, stored))+row)); (err == nil) != sound || !sound && !strings.Contains(err.Error(), "look shifted") {
			t.Errorf("%s: got %v", row, err)
		}
	}
}
