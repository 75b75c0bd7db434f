package rpc

import (
	"fmt"
	"strings"
	"testing"
)

func TestAWholeNumberMayBeSpeltInAnyWay(t *testing.T) {
	for spelt, want := range map[string]string{
		"1000": "1000", "1000.0": "1000", "1000.000": "1000", "1e3": "1000", "1.0E+3": "1000", "-0.0": "0", "9007199254740993.0": "9007199254740993",
		"1000.5": "", "1e-3": "", "1e30": "", "1e999": "", "1000.0000000000000001": "", "9007199254740993e0": "9007199254740993",
	} {
		var body struct {
			Text   string  `json:"text"`
			Long   int64   `json:"long"`
			Real   float64 `json:"real"`
			Nested []struct{ N uint64 }
		}
		err := DecodeJSON(fmt.Appendf(nil, `{"text": "\" 5.0 \\", "long": %s, "real": 2.50, "nested": [{"n": %[1]s}]}`, spelt), &body)
		if want == "" && (err == nil || !strings.Contains(err.Error(), "long must be a whole number")) {
			t.Errorf("%s in a body: got %v, %v", spelt, body, err)
		} else if want != "" && (err != nil || fmt.Sprint(body) != fmt.Sprintf(`{" 5.0 \ %s 2.5 [{%[1]s}]}`, want)) {
			t.Errorf("%s in a body: got %v, %v", spelt, body, err)
		}
		var short int
		var long int64
		err = Parameters{"short": &short, "long": &long}.Read(strings.ReplaceAll("short="+spelt+"&long="+spelt, "+", "%2B"))
		if (err != nil) != (want == "") || err == nil && fmt.Sprint(short, long) != want+" "+want {
			t.Errorf("%s in a URL: got %d, %d, %v", spelt, short, long, err)
		}
	}
}
