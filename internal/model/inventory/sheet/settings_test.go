package sheet

import (
	"strings"
	"testing"
)

func TestLabelThatAgreesWithItsRowOrWasExportedStillApplies(t *testing.T) {
	const head, point = "id,quantity,min,max,read,variation,mode,source\n", "dnp3://rtu/10/analog/0?master=3"
	mustRead(t, head+"a,load,0,9,when_asked,5,when asked,"+point+"&type=float32\n")
	mustRead(t, head+"a,load,0,9,,5,,"+point+"&type=int32\n")
	mustRead(t, "id,quantity,min,max,data type,source\na,load,0,9,Float,modbus://m/holding/1?type=int16&scale=0.1\n")

	stored := mustRead(t, "id,quantity,min,max,label:variation,source\na,load,0,9,5,"+point+"\n")
	export := stamped(t, stored)
	mustRead(t, export)
	_, err := readNext(stored, strings.NewReader(export))
	checkRefusal(t, export, err, "")
	_, err = readNext(stored, strings.NewReader(strings.Replace(export, "analog/0", "analog/1", 1)))
	checkRefusal(t, "another point", err, "add type=float32")
	for patch, want := range map[string]string{"id,read mode\na,when_asked\n": "column named read", "id,data type\na,float\n": "add type=float32"} {
		_, _, err = readPatch(stored, strings.NewReader(patch))
		checkRefusal(t, patch, err, want)
	}
	_, _, err = readPatch(mustRead(t, "id,quantity,min,max,variation\na,load,0,9,5\n"), strings.NewReader("id,source\na,"+point+"\n"))
	checkRefusal(t, "a first source", err, "the stored column variation")
}
