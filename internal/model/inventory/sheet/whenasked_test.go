package sheet

import (
	"strings"
	"testing"
)

func TestOnlyAPolledDeviceThatIsQuickerThanItsPeriodIsReadWhenAsked(t *testing.T) {
	const heading = "id,quantity,min,max,read,max_rate,period_ms,source\n"
	for row, want := range map[string]string{
		"a,on,0,1,when_asked,,,modbus://m/coil/1":                      "",
		"a,load,0,9,When Asked,0.001,,modbus://m/holding/1?type=int16": "",
		"a,load,0,9,when_asked,,,feed://a":                             "only a device that its station polls",
		"a,load,0,9,when_asked,,,mqtt://broker/a":                      "cannot be asked",
		"a,load,0,9,when_asked,,,sensor://d/a":                         "takes its own samples",
		"a,load,0,9,when_asked,,50,modbus://m/holding/1?type=int16":    "make period_ms longer than latency_ms",
	} {
		v, err := Read(strings.NewReader(heading + row))
		if want == "" && (err != nil || !mustRead(t, exported(t, v)).At(0).Spec().WhenAsked()) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s gives %v, want %q", row, err, want)
		}
	}
}
