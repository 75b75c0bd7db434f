package source

import (
	"strings"
	"testing"
)

func TestPublishedSourcesAreReadOrRefusedWithTheCure(t *testing.T) {
	const terms = "&deadband=0&heartbeat_ms=1000"
	for text, want := range map[string]string{
		"mqtt://Broker/yard/t 1":                        "topic yard/t 1 at broker:8883",
		"mqtt://[::1]//a%3Fb?security=none&json=oil":    "field oil of topic /a?b at [::1]:1883",
		"sparkplug://b:99/g/n/d?metric=Oil/Top" + terms: "metric Oil/Top of g/n/d at b:99",
		"mqtt://b":                                         "name the topic",
		"mqtt://b/$share/g/t":                              "name the topic",
		"mqtt://b/yard/+":                                  "wildcards",
		"mqtt://b" + strings.Repeat("/a", 201):             "200 levels",
		"mqtt://b/a%00":                                    "printable",
		"mqtt://../t?user=ann":                             "HOST:PORT",
		"mqtt://b/spBv1.0/g/NDATA/n":                       "write sparkplug://",
		"mqtt://b/t?time=at":                               "json=FIELD",
		"mqtt://b/t?json=v&good=0":                         "quality=FIELD",
		"mqtt://b/t&json=v":                                "begin the options",
		"mqtt://ann:sesame@b/t":                            "NAME.password",
		"mqtt://ann:sesame/x@b/t":                          "HOST:PORT",
		"mqtt://b/t?password=sesame":                       "NAME.password",
		"mqtt://b/t?user=ann&security=none":                "cannot protect",
		"sparkplug://b/g/n?metric=m&deadband=1":            "give both",
		"sparkplug://b/g/n?metric=m&heartbeat_ms=1":        "give both",
		"sparkplug://b/g?metric=m" + terms:                 "GROUP/NODE",
		"sparkplug://b/spBv1.0/g/NDATA/n?metric=m" + terms: "GROUP/NODE",
	} {
		var got string
		if parsed, err := Parse(text); err != nil {
			got = err.Error()
		} else {
			got = Origins(parsed)[0].String()
		}
		if !strings.Contains(got, want) || strings.Contains(got, "sesame") {
			t.Errorf("%s gave %s, want %s", text, got, want)
		}
	}
}
